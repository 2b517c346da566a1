# A restored coordinator refuses sites that have rotated their keys

**Status.** Open.

**Found by.** An outside test of the operator's tools.

**How it showed.** A coordinator got back its ledger and charter from before all three sites' rotations, and served nothing. Its `doctor` said to start the gateways, which were running. With two sites rotated, it recovered.

**Cause.** By the code, `Coordinator::admits` refuses an unknown key in the handshake, so no site can show the newer charter.

**Fix.** None yet. A refused gateway could show its charter and its key's succession. `doctor` should report refused keys.

**Test.** `test_a_restored_coordinator_learns_the_keys_that_the_sites_have_rotated` is expected to fail.

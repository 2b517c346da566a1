# A rotation on an old copy of the charter was ignored if the member had rotated since

**Status.** Fixed.

**Found by.** An outside test of this release's fixes.

**How it showed.** The analyst's second key still read, while the log and `doctor` said that the revocations had been made again.

**Cause.** Only a key that the other branch knew was replaced. Also, a replaced only coordinator stayed, and one invalid change dropped all
the others.

**Fix.** A change follows the member through later rotations, and each is made on its own. The log and `doctor` name a key that could not be
revoked.

**Cost.** If both branches rotate one member, the key of the abandoned branch prevails, even if it is the older choice.

**Test.** `another_branchs_rotation_replaces_a_later_key_but_only_once`, `another_branch_replaces_the_only_coordinator` and
`a_revocation_that_cannot_be_repeated_is_named_and_stops_no_other` in `crates/protocol/tests/chain.rs`.

# A restored coordinator refused sites that had rotated their keys

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** A coordinator got back its ledger and charter from before all three sites' rotations, and served nothing. Its `doctor` said to start the gateways, which were running. With two sites rotated, it recovered.

**Cause.** By the code, `Coordinator::admits` refuses an unknown key in the handshake, so no site can show the newer charter.

**Fix.** Signed editions need no trusted carrier, so they now travel without a link. In an *exchange*, a gateway asks a node for its charter, and shows its own
if the node lacks some of it. The node takes what half of the sites that it knows have signed, as a reader does. If too few have, the coordinator's `doctor`
and errors name the sites.

Admitting unknown keys to ordinary links lost: every handler would have to know of strangers, and a refusal in the handshake is what tells a node that its key is stale.
An exchange has a TLS protocol name of its own, and never becomes a link.

**Cost.** Whoever knows the first edition, even with a revoked key, can make a coordinator or the custodian parse 2 MiB. They read one charter at a time and then rest
three times as long, so such a caller can delay this recovery. It learns only whether its own key was ever listed. A charter over 2 MiB must be sent by hand.

**Test.** `test_a_restored_coordinator_learns_the_keys_that_the_sites_have_rotated`, `test_a_coordinator_names_the_sites_whose_new_keys_too_few_have_signed`,
and `a_refused_key_gets_an_exchange_and_no_link` in `crates/transport`.

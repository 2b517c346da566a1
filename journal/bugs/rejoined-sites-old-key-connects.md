# The revoked key of a site that had left and rejoined connected again

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** A site was removed and added again. Its key was later replaced and revoked, and its former machine was started with that key. The coordinator let it in, and its copy of the ledger grew from 65 to 99 entries, with the rows of a scan that was submitted after the revocation. It also took the real site's place as a follower and a keeper. After it had stopped, the next scan did not finish. The same happened if the site had rejoined with a new key. Release 0.3.0 has the bug.

**Cause.** `CharterChain::former_site` found the old departure for any key that was not in use now. The coordinator serves a former site while its name counts in replication, and the rejoined name always does. A site's new name looked like such a departure too, so its revoked key could connect while rows were missing.

**Fix.** A departure counts only until a later edition lists the name again, makes the key current again, or revokes it. Everything that admits a former site asks that one function.

**Cost.** Once a site has rejoined with a new key, its former machine hands nothing over, as after any replacement of a key.

**Test.** `a_site_that_has_left_and_rejoined_does_not_connect_with_its_revoked_key` in `testing/attacks`. In `crates/protocol`, `only_the_key_with_which_a_site_last_left_is_that_of_a_former_site` and `a_renamed_sites_retired_or_revoked_key_is_not_that_of_a_former_site`.

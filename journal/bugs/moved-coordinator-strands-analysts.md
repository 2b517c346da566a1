# Analysts do not follow the only coordinator to a new address

**Status.** Open.

**Found by.** An outside test of the operator's tools.

**How it showed.** All sites accepted the new address, and an analyst then used the old one once more. After the move, the analyst's commands hung, and `doctor` said to start the coordinator.

**Cause.** By the code, `serve_coordinators` closes a site's old link before it endorses the edition. No endorsement ever reaches the address that analysts know.

**Fix.** None yet. Sites could endorse on the old link first. The amendment should also say that analysts need the new charter.

**Test.** `test_an_analyst_follows_the_only_coordinator_to_a_new_address` is expected to fail.

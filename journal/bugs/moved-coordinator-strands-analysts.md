# Analysts did not follow the only coordinator to a new address

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** All sites accepted the new address, and an analyst then used the old one once more. After the move, the analyst's commands hung, and `doctor` said to start the coordinator.

**Cause.** By the code, `serve_coordinators` closes a site's old link before it endorses the edition. No endorsement ever reaches the address that analysts know.

**Fix.** A gateway leaves its endorsement at the former address, in [an exchange](restored-coordinator-refuses-sites.md). An analyst who then finds nobody at the new address
asks once at the former one, in case the move was called off. Opening ordinary links there lost, since a machine that was left running would keep the sites and answer from an old ledger.

An analyst who reads nothing before the move has no address left to ask. The amendment and the analyst's error both say to send the charter.

**Cost.** An analyst who has learnt of the move waits for it, as the sites do. A command that reaches no coordinator spends up to two more seconds for each key at a former address.

**Test.** `test_an_analyst_follows_the_only_coordinator_to_a_new_address` and `test_an_analyst_comes_back_from_a_move_that_was_called_off`.

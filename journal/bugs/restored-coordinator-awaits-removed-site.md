# A restored coordinator waits for a site that has left

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** A site left, the others lost `history_dir`, and the coordinator was restored with a ledger and a charter from before the removal. It took the removal from the sites, but kept waiting for the site that had left, and advised `skip_witnesses`.
It served after a restart. The finder saw it three times of three. Nothing is lost.

**Cause.** From reading the code: if no site reports any voters, the leader presumes the sites of the charter with which it started, and then those of the ledger's edition. A later edition gets into the ledger only after an election.

**Fix.** When the charter's sites change during an election, the coordinator begins it again and presumes those. We had feared that an unpublished edition could then shrink the quorum.
But a restart has always done exactly that, and a node may restart at any moment. Voters that any site reports, or that this process has led, still take precedence.

**Test.** `test_a_restored_coordinator_does_not_wait_for_a_site_that_has_left` in `tests/faults`.

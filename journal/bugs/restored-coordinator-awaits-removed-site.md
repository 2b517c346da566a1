# A restored coordinator waits for a site that has left

**Status.** Open.

**Found by.** An outside test of the operator's tools.

**How it showed.** A site left, the others lost `history_dir`, and the coordinator was restored with a ledger and a charter from before the removal. It took the removal from the sites, but kept waiting for the site that had left, and advised `skip_witnesses`.
It served after a restart. The finder saw it three times of three. Nothing is lost.

**Cause.** From reading the code: if no site reports any voters, the leader presumes the sites of the charter with which it started, and then those of the ledger's edition. A later edition gets into the ledger only after an election.

**Fix.** None was tried. Following the charter file during an election would let an unpublished edition shrink the quorum, which needs more simulation than there was time for.

**Test.** `test_a_restored_coordinator_does_not_wait_for_a_site_that_has_left` is expected to fail.

## Known issue: The ledger, rank 30

**A coordinator that is restored with a charter from before a site left waits for that site,** if the other sites have lost their copies too. It advises `skip_witnesses`.

**Meanwhile.** Restart it once its charter file has the removal.

**Shown by.** `test_a_restored_coordinator_does_not_wait_for_a_site_that_has_left`

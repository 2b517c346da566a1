# A start on empty disks forks the ledger against a complete backup

**Status.** Fixed.

**Found by.** An outside test of the ledger under load.

**How it showed.** Every copy of the ledger was lost, and a coordinator on an empty disk led before a complete backup was restored. The restored ledger then had "two histories", and was served only after a loss had been accepted.

**Cause.** The empty coordinator published the sites' withdrawals and the charter's editions. Nobody had asked for anything.

**Fix.** An empty ledger stays empty until somebody makes a request, or the charter gets an edition that the coordinator did not have at its start. A site obeys and erases its withdrawals meanwhile as before.
Holding back only the later editions was tried first and dropped, since a new consortium's amendments and revocations would then have stayed unpublished until its first freeze.

**Test.** `test_an_earlier_withdrawal_does_not_fork_the_empty_ledger` and `test_an_amended_charter_does_not_fork_the_empty_ledger`.

**Cost.** None. A coordinator that starts with an older edition than the sites have takes theirs for an amendment, so give it the newest charter file.

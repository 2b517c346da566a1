# A start on empty disks forks the ledger against a complete backup

**Status.** Open for a consortium whose charter was amended, and fixed for the others.

**Found by.** An outside test of the ledger under load.

**How it showed.** Every copy of the ledger was lost, and a coordinator on an empty disk led before a complete backup was restored. The restored ledger then had "two histories", and was served only after a loss had been accepted.

**Cause.** The sites sent their withdrawals again, and the empty coordinator published them. Nobody had asked for anything.

**Fix.** Withdrawals are recorded only once the ledger has more than the charter's first edition, with which every ledger begins. A site obeys and erases them meanwhile as before. The test then showed that a freeze in the first moments could put a part of its list before that edition, so that upload now records the charter first.
Holding back the charter's later editions in the same way was tried and dropped, since a new consortium's amendments and revocations would then stay unpublished until its first freeze. A history that has only such entries should instead give way to a longer one, which was not built.

**Test.** `test_an_earlier_withdrawal_does_not_fork_the_empty_ledger`.

## Known issue: The ledger, rank 45

**If every copy of the ledger is lost and the charter was ever amended, a coordinator that leads on an empty disk begins a second history.** A backup that is restored afterwards is served only once an approver has accepted a loss, although no row is lost. The same holds for an earlier release's ledger whose first entry is not the charter.

**Meanwhile.** Restore the backup to every coordinator before you start any. Otherwise run `cofit ledger accept-loss --keep HASH`, with the hash that the refusal shows.

**Shown by.** `test_an_amended_charter_does_not_fork_the_empty_ledger`

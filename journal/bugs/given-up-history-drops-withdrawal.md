# Giving up a history of the ledger dropped its withdrawals

**Status.** Open. It is fixed only if the given-up history is in the database of the coordinator that records the loss.

**Found by.** An outside test of the operator's tools.

**How it showed.** Every site went back to a disk from before a withdrawal, and published a second history. The coordinator was restored from a backup that had the withdrawal,
and an approver gave that history up. The next scan had 2,000 people in place of 1,999, and nothing said so.

**Cause.** The database was set aside as a whole, with the only copy of the withdrawal.

**Fix.** A coordinator remembers the encrypted withdrawals that it has read. It appends those that the ledger now lacks in the same commit as the record of the loss, so no job runs without them.
They are kept only in memory. A coordinator that is killed between setting the database aside and that commit leaves them in `set-aside` alone, as if [the ledger had lost the entry](withdrawal-lost-with-disk.md).

A second outside test found the person analysed again if the withdrawal was in the sites' log, which `--keep` gives up, or in a standby's database. The coordinator reads neither.
It could fetch their withdrawals first, or every site could have to run `confirm-list` after a loss. Neither was tried.

**Cost.** After a refill, a coordinator holds a second copy of the withdrawals, at least 2 KB for each edit of a list.

**Test.** `test_a_withdrawal_is_carried_over_from_a_history_that_is_given_up` passes. `test_a_withdrawal_is_carried_over_when_the_sites_log_is_given_up` is expected to fail.

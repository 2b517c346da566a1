# A restored site forgets a withdrawal of which the ledger has no usable copy

**Status.** A [stated limit](../../docs/limits.md).

**Found by.** Reading, during the fix that [keeps withdrawals in the ledger](old-disk-forgets-withdrawal.md).

**How it showed.** Somebody withdraws while no coordinator can be reached, and the site is then restored from an older
copy of its list, `state_dir` and `history_dir`. Later scans analyse the person, with no notice.

**Cause.** Nothing that remains records the withdrawal.

**Fix.** None is possible. Sites reach each other only through a coordinator, so no other machine has heard of the withdrawal. After the restore, every disk
holds the same bytes as if nobody had withdrawn and the gateway had merely restarted. A test that the person is left out can therefore pass only if every restart
waits for the operator. Instead, `cofit withdrawals review` lists the entries that the ledger has not published. A site must compare its list with its own records after any restore.
[A lost key](unreadable-withdrawals-only-warn.md) now stops the site, and so does [a recorded loss of the ledger's entries](given-up-history-drops-withdrawal.md).

**Cost.** None.

**Test.** `test_a_withdrawal_during_an_outage_outlives_the_disk_once_it_is_confirmed` in `tests/disclosure/test_kept_records.py`.

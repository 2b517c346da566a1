# A start without `ledger.sqlite` deleted the ledger's log

**Status.** Fixed.

**Found by.** An outside test of durability.

**How it showed.** An operator moved the file away, and the coordinator started meanwhile. Over 6,000 exported rows were only in
the write-ahead log, which it deleted. The new ledger's log then corrupted the file that was put back.

**Cause.** Creating a ledger treated any log as a leftover.

**Fix.** No ledger is created beside a log, even an empty one.

**Cost.** An operator who has really lost the file must move its log away too. The message says so.

**Test.** `test_a_start_while_the_database_file_is_away_changes_nothing` in `tests/faults/test_ledger_recovery.py`.

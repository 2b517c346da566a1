# A running coordinator whose write-ahead log was cut never heals

**Status.** Fixed.

**Found by.** A recorded load that cut one file of each node in turn.

**How it showed.** Every request failed with "disk I/O error", although the sites had the whole ledger.

**Cause.** The log's index named frames that the file no longer had. SQLite's short read counted as a passing failure of the disk, and other
connections kept that index alive.

**Fix.** A short read counts as damage, so the sites refill the database.

**Cost.** None.

**Test.** `test_a_write_ahead_log_that_is_cut_under_the_coordinator_is_healed` in `tests/faults/test_ledger_damage.py`.

# A standby's damaged database was not refilled before it took over

**Status.** Fixed.

**Found by.** An outside test of the ledger.

**How it showed.** `cofit doctor` kept failing at a standby with one flipped bit, and said that a running coordinator refills the database. Nothing was lost, and nothing wrong was served.

**Cause.** The whole check and the refill ran only while a coordinator served.

**Fix.** Both now also run at a standby that [follows the log](../ledger-growth.md). One whose database has [another history](standbys-history-cannot-be-kept.md) is still left alone, since it may be the only copy.

**Test.** `test_it_heals_its_damaged_database` in `tests/faults/test_following.py`.

# A damaged count empties an export

**Status.** Fixed.

**Found by.** An outside test of the ledger.

**How it showed.** After one flipped bit in a batch's count, a complete scan is `running` and its export
succeeds with no rows.

**Cause.** No hash covers the column `published`, and a complete scan with a low count was shown as running.

**Fix.** A scan whose hashed end is witnessed counts all of its variants. Otherwise the newest count must
equal the one before it plus the batch's list, and is never below the hashed note's. If they differ, the
hashed batches are counted. If one of those is lost, the count is higher than what can be read, so that an
export fails.

**Cost.** A status reads one more row. While a count is damaged, each status of that scan reads all of its
batches. Not measured.

**Test.** `tests/faults/test_ledger_damage.py::TestReading::test_a_damaged_count_does_not_empty_an_export`,
and `crates/ledger/tests/ledger/random_damage.rs`.

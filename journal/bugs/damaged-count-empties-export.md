# A damaged count empties an export

**Status.** Open.

**Found by.** An outside test of the ledger.

**How it showed.** After one flipped bit in a batch's count, a complete scan is `running` and its export
succeeds with no rows.

**Cause.** No hash covers the column `published`. This comes from reading the code.

**Fix.** None yet. Proposed: compare it with the counts in the batch's hashed note.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_ledger_damage.py::test_a_damaged_count_does_not_empty_an_export`, which is
expected to fail.

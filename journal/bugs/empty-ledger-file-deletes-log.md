# Copying `ledger.sqlite` back could delete its log

**Status.** Fixed.

**Found by.** An outside test of this release's fixes.

**How it showed.** A coordinator opened the file while the copy was still empty. The running scan's exported rows were gone, and
`ledger check` passed.

**Cause.** SQLite deletes the log of a database that has no pages.

**Fix.** Neither a coordinator nor a `ledger` command opens an empty file. A file that is part copied is not recognised, so the
message says to put it back while no coordinator runs.

**Cost.** None.

**Test.** `test_a_start_while_the_database_file_is_away_changes_nothing` in `tests/faults/test_ledger_recovery.py`.

# A damaged write-ahead log drops later commits, and a backup passes

**Status.** Open.

**Found by.** An outside test of the ledger.

**How it showed.** After a crash and one flipped bit in SQLite's log, the newest rows of running scans are
gone, and a backup succeeds without them.

**Cause.** SQLite ignores the log from the damaged frame on, and a backup does not check the log. This comes
from reading the code.

**Fix.** None yet. Proposed: make the backup check the log and fail. The commits themselves need a second
copy.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_ledger_damage.py::test_a_backup_does_not_succeed_without_the_commits_that_a_damaged_log_hides`,
which is expected to fail.

# A start with a wrong clock deleted the running scans' columns

**Status.** Fixed.

**Found by.** An outside test of this release's fixes.

**How it showed.** With the clock over 30 days ahead, a scan whose site had since edited a phenotype could not finish.

**Cause.** [A fix](columns-kept-after-scan.md) made every new connection delete all columns that looked 30 days old. No release
had this bug.

**Fix.** Age counts only when a scan ends, as it did before. A clock that is that wrong at that moment still deletes them, and the
scan then waits for the site's earlier files.

**Cost.** None.

**Test.** `tests/faults/test_true_causes.py::test_a_start_with_a_wrong_clock_keeps_a_running_scans_columns`.

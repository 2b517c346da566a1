# A resume was ignored while a site's `history_dir` was full

**Status.** Fixed.

**Found by.** An outside test of scans under load and faults.

**How it showed.** The site declined because the scan "was cancelled", until it was lost.

**Cause.** The fix for cancels keeps each scan's latest request only in a file, and a failed write left the cancel there. Release
0.2.0 did not have this bug.

**Fix.** A request that cannot be written is kept in memory. After a restart the coordinator shows it again.

**Cost.** None.

**Test.** `tests/e2e/test_cancel.py::test_a_resume_counts_although_a_site_cannot_note_it`.

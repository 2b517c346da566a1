# Python reads no result while an event is damaged

**Status.** Fixed.

**Found by.** An outside test of this release's fixes.

**How it showed.** `cofit.connect` failed with "the list of scans may lack some", although the command exported the same scans.

**Cause.** `connect` lists the scans to check that the consortium answers, and took this answer for a failure.

**Fix.** `connect` passes that answer on as a warning. `scans()` still fails until the repair.

**Cost.** None.

**Test.** `test_python_connects_with_a_warning_and_finds_a_scan` in `tests/faults/test_skipped_events.py`.

# A site's wrong clock ends every new scan within seconds

**Status.** Open.

**Found by.** An outside test of scans under load and faults.

**How it showed.** If it is ahead by more than `--expires-in`, scans end `incomplete` whatever their timeout.

**Cause.** The site reports the expiry as a failed check, and six of those end a scan. This comes from reading
the code.

**Fix.** None yet. Proposed: make it a decline, for which a scan waits.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_site_faults.py::test_a_scan_waits_for_a_site_whose_clock_is_wrong`, which is
expected to fail.

# A site's wrong clock ends every new scan within seconds

**Status.** Fixed.

**Found by.** An outside test of scans under load and faults.

**How it showed.** If it is ahead by more than `--expires-in`, scans end `incomplete` whatever their timeout.

**Cause.** The site reports the expiry as a failed check, and six of those end a scan.

**Fix.** The site declines, so the scan waits for its timeout and names the site and the clocks.

**Cost.** None.

**Test.** `tests/faults/test_true_causes.py::test_a_scan_waits_for_a_site_whose_clock_is_wrong`.

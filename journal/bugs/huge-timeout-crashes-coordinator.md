# The largest `--site-timeout` crashes the coordinator

**Status.** Fixed.

**Found by.** An outside test of hostile requests.

**How it showed.** It dies at every start while any site declines the scan.

**Cause.** The pause after a decline added a tick to what was left of the timeout, which overflowed.

**Fix.** The addition saturates.

**Cost.** None.

**Test.** `test_the_largest_site_timeout_does_not_crash_the_coordinator` in `tests/faults/test_lost_time.py`.

# A coordinator's wrong clock fails scans for good

**Status.** Open.

**Found by.** An outside test of scans under load and faults.

**How it showed.** It happens if the clock is ahead by more than `--expires-in`, even beside a sound
coordinator. The same `--request-key` then gives the failed scan.

**Cause.** The coordinator judges the request's deadline by its own clock, and records a final failure. This
comes from reading the code.

**Fix.** None yet. Proposed: leave that judgement to the sites.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_site_faults.py::test_a_coordinators_wrong_clock_does_not_fail_a_scan`, which
is expected to fail.

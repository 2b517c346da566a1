# The largest `--site-timeout` crashes the coordinator

**Status.** Open.

**Found by.** An outside test of hostile requests.

**How it showed.** It dies at every start while any site declines the scan.

**Cause.** Adding to the duration overflows. This comes from reading the code.

**Fix.** None yet. Proposed: saturate, and limit the timeout.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_stuck_scans.py::test_the_largest_site_timeout_does_not_crash_the_coordinator`, which
is expected to fail.

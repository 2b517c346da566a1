# A coordinator's wrong clock fails scans for good

**Status.** Fixed.

**Found by.** An outside test of scans under load and faults.

**How it showed.** It happens if the clock is ahead by more than `--expires-in`, even beside a sound coordinator. The same
`--request-key` then gives the failed scan.

**Cause.** The coordinator judges the request's deadline by its own clock, and records a final failure.

**Fix.** A scan fails as expired only if a site says so and the coordinator's clock agrees.

**Cost.** An expired request is shown to the sites once, which delays the scans that share its admission by one retry.

**Test.** `tests/faults/test_true_causes.py::test_a_coordinators_wrong_clock_does_not_fail_a_scan`.
`test_an_expired_request_fails_alone` covers a request that has really expired.

**A later suspicion.** A load with many clock jumps was said to leave scans unfinished. We ran four loads on three sites, with one or two coordinators, 1,041 jumps and 74 restarts.
None of the 264 scans was left queued or running. In the two loads whose clocks also jumped 400 days ahead, 27 failed as expired, which the rule above allows.

# Workers stayed with a primary gateway that had failed but still ran

**Status.** Fixed.

**Found by.** Two outside tests, of operating and of recorded requests.

**How it showed.** The primary's disk filled, or it lost its way to the coordinator. The standby took over, got no workers, and scans ended incomplete.

**Cause.** A gateway released its workers only when a coordinator told it to stand by, which such a primary could not hear.

**Fix.** A paired gateway also releases them once it has served no coordinator for ten seconds.
The test that found this then showed another fault. A sound primary that was started within seconds of the failed one's last report lost the site to the standby for a minute. A disk error now ends with the process that reported it.

**Cost.** While every coordinator is away for longer than that, such a site's workers are connected to neither gateway, and a worker's `doctor` fails.

**Test.** `tests/faults/test_standby_gateway.py::test_workers_leave_a_primary_that_has_lost_its_coordinator`.

# The tests' relay stalled while a coordinator was dead

**Status.** Fixed.

**Found by.** A run of the suite at a load of over 200, in which `test_the_other_finishes_the_scan[killed]` missed its 120 seconds.

**How it showed.** It looked like a hang after the takeover, and we first suspected the workers' new threads. But the sites' audit logs showed the scan
in its last job. Each round had taken one to four seconds, and all six sites had answered within 80 ms of each other, so the delay was between them and the coordinator.

**Cause.** Every gateway retries the dead coordinator about every 1.5 seconds. For each call, the tests' relay started a process to learn which site was calling, on the one
thread that carries all links. The rounds ended at the same moments as the failed calls. We did not reproduce the failure.

**Fix.** The relay asks who is calling only once the coordinator has accepted. No test's limit or workload has changed.

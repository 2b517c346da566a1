# A restarted coordinator forgot how long its scans had been queued

**Status.** Fixed.

**Found by.** Reading the code.

**How it showed.** A scan without a slot began its site timeout again at each restart, so frequent restarts kept it waiting for as long as the scans ahead of it.

**Cause.** A queued scan is charged no more than its time in the queue, which was only in memory.

**Fix.** The ledger has no clock, but it has the running scans' waits in order. A scan has been queued for at least as long as one of those has grown since the scan was submitted, resumed or released.
The request's own time would have counted the coordinator's downtime, and trusted the analyst's clock.

**Cost.** The time before the first record and after the last one is still forgotten. Each is at most a tenth of the running scan's timeout.

**Test.** `a_restarted_coordinator_remembers_how_long_each_scan_has_been_queued` in `testing/attacks`.

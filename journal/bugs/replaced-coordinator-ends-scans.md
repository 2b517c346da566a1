# A replaced coordinator that wakes ends its successor's scans

**Status.** Open.

**Found by.** An outside test of scans under load and faults.

**How it showed.** A coordinator was paused, and was started elsewhere with the same key and ledger. Every site connected to the
new process. When the old one woke, each scan's status said that no site was connected, and a scan that outlasted its
`--site-timeout` ended `incomplete`. No site had a fault, and no row was wrong.

**Cause.** A lease's holder is the coordinator's name, so both processes get the same fencing token and both drive the scan. With
one name in the charter, they do not compare their numbers of connected sites either.

**Fix.** None has been tried. The holder could include a random id of the process, but a restarted coordinator would then wait for
its own former leases, and the sharing of scans goes by name too. [The operator's page](../../docs/operating.md#the-coordinator)
now says to end the old process first.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_stuck_scans.py::test_a_replaced_coordinator_that_wakes_blames_no_sound_site`, which is expected
to fail. It shows the false blame.

# A replaced coordinator that wakes ends its successor's scans

**Status.** Fixed.

**Found by.** An outside test of scans under load and faults.

**How it showed.** A coordinator was paused, and was started elsewhere with the same key and ledger. Every site connected to the
new process. When the old one woke, each scan's status said that no site was connected, and a scan that outlasted its
`--site-timeout` ended `incomplete`. No site had a fault, and no row was wrong.

**Cause.** A lease's holder is the coordinator's name, so both processes get the same fencing token and both drive the scan. With
one name in the charter, they do not compare their numbers of connected sites either.

**Fix.** A lease comes with the database's term. If the charter lists one coordinator, and that term is later than any which this process has begun, it has been
replaced and takes no lease. It works again if the sites come back to it, since it then begins a new term. A random id in the holder's name would have made
every restart wait ten seconds for its own former leases. With several coordinators a later term is ordinary, and one that has no sites already leaves the scans to the others.

**Test.** `test_a_replaced_process_of_the_only_coordinator_drives_no_scan_when_it_wakes` in `tests/faults/test_standby.py`.

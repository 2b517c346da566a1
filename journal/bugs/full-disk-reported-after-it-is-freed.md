# `doctor` went on calling a coordinator's disk full

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** After the disk had been freed, `doctor` said that the coordinator takes no scans, although the next scan ran.

**Cause.** Only a later write cleared the last write's error, and an idle coordinator makes none.

**Fix.** While it has such an error and holds no lease, a coordinator takes and releases a lease every 2.5 s.

**Cost.** An idle coordinator whose disk has room for a lease and no more is called sound until the next request fails.

**Test.** `test_an_idle_coordinator_stops_saying_that_its_disk_is_full_once_it_has_room`.

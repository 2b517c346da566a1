# A second coordinator serves nothing on a full embedded ledger

**Status.** Fixed.

**Found by.** An outside test of faults and upkeep.

**How it showed.** One coordinator had published a scan, and the disk filled before the other had read those entries.
An export through the other then waited until there was room.

**Cause.** Reading new entries began with a write. [The fix for a restart](restart-on-full-disk.md) did without it only
for a coordinator's first read.

**Fix.** On a full disk, every read of an embedded ledger does without that write. Raising the watermark still needs
one, and no row beyond the watermark is served. On PostgreSQL the write stays, since it rules out a replaced primary.

**Cost.** None.

**Test.** `tests/faults/test_true_causes.py::test_a_second_coordinator_that_is_behind_on_a_full_disk_serves_results`.
`with_a_full_disk_a_coordinator_serves_no_less_than_another_has` in `testing/attacks` had required the wait. It still does
for a ledger whose primary can be replaced.

# A coordinator that restarts on a full disk serves nothing

**Status.** Fixed.

**Found by.** An outside test of faults and upkeep.

**How it showed.** It blames the sites, and advises `skip_witnesses`.

**Cause.** Its first read of the ledger needs a write.

**Fix.** If its first write fails on a full disk, a coordinator of an embedded ledger reads the head and the watermark without
one. The sites must still confirm the position, and no row beyond the watermark is served. On PostgreSQL the write stays, since
only it rules out a replaced primary.

**Cost.** None.

**Test.** `tests/faults/test_true_causes.py::test_a_coordinator_that_restarts_on_a_full_disk_serves_results`.

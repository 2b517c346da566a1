# Rows are published with no more copies than the disks that may be lost

**Status.** Fixed.

**Found by.** A review of the ledger's durability.

**How it showed.** A scan of three of nine sites published with three copies while the others were full or away. The log of nine sites outlasts three lost disks.

**Cause.** Only a scan's own sites were waited for.

**Fix.** A batch also needs one copy more than a quarter of the members, up to five. More than five were rejected, since 100 sites would keep 26 copies of every row.

**Cost.** Such a scan waits while too few other sites have room. The coordinator's log names them, but the scan's status does not.

**Test.** `test_a_scan_of_three_waits_for_more_copies_than_nine_sites_may_lose` in `tests/faults/test_keepers.py`.

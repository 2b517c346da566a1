# A rebuild dropped scans of 0.1.0 from the history and reported success

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** 0.1.0 had scanned a trait that was coded as 1 and 3. After the rebuild, the same scan with one person's value changed ran
with no hold.

**Cause.** The sites chose each earlier scan's model anew, by stricter rules, and skipped any scan that they could not define. No later
rebuild was offered it.

**Fix.** The model is that of the scan's plan. A rebuild fails if a scan cannot be carried over, unless the approver's signed request gives
it up with `--without`. Every rebuild with all sites enters the earlier scans that the history lacks.

**Cost.** Each such rebuild reads the earlier plans again, and the first computes their columns twice, which was not measured. A request for
a rebuild, which is never stored, is in format 3.

**Test.** `test_a_rebuild_carries_every_scan_over_or_fails` in `tests/upgrade/test_edited_charters.py`.

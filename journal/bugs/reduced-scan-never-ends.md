# A scan that was reduced to under half of the sites never ended

**Status.** Fixed.

**Found by.** An outside test of scans under load and faults.

**How it showed.** With 4 of 7 sites down, a reduced look-up stayed `running` with no rows and no reason, and could not be cancelled.

**Cause.** The rerun was committed and the scan had ended, but too few sites were left to witness its rows. The status showed such a scan
as running, with the empty reason of a complete one.

**Fix.** A scan is not reduced unless half of all sites are there to witness its rows. It ends `incomplete` and says why, and a resume
fits every row on all sites. The status of any unfinished scan says when too few witnesses are connected.

**Cost.** None. Those rows could not have been read before the sites returned.

**Test.** `test_a_scan_is_not_reduced_to_sites_that_cannot_publish` in `tests/faults/test_lost_time.py`.

# An import kept the old store after several failed calls of `stat`

**Status.** Fixed.

**Found by.** An outside test of the fixes for failing and full disks.

**How it showed.** Two people had been exchanged in a `.psam`. After a burst of failed calls, `cofit import` said that the store already held these files, and exited with 0.

**Cause.** Since [an earlier fix](import-ignores-failed-read.md), a sidecar file that the disk fails to describe is supposed to be there, such as a `.pvar.zst`.
Once the disk answered, that file was absent, which was taken for a site that has removed its files.

**Fix.** Only a file that the settings name can count as removed. Sidecar files are found and not named.

**Cost.** None.

**Test.** `tests/faults/test_passing_faults.py::test_no_burst_of_failed_stats_lets_an_import_keep_the_old_store`.

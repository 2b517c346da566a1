# The first fix for exports missed links, and could hang

**Status.** Fixed.

**Found by.** An outside test of this release's fixes.

**How it showed.** After an accepted loss, an export through a symbolic link cut the only copy from 30,000 rows to 1,023. An
export under `flock FOLDER` never ended.

**Cause.** The earlier export's sidecar was sought only beside the link. The fix took a blocking lock on the user's folder.

**Fix.** The sidecar is sought under both names, and a file that has none is also kept if the scan was cut short by a loss. The
lock is given up after five seconds.

**Cost.** Under such a lock an export takes five seconds longer.

**Test.** `an_export_with_more_rows_of_the_scan_is_not_replaced` in `crates/report`, and
`test_an_export_goes_on_in_a_folder_that_its_caller_has_locked`. The file without a sidecar has no test.

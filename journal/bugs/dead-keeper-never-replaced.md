# A keeper whose disk has died is never replaced while its gateway runs

**Status.** Fixed.

**Found by.** An outside test of the ledger.

**How it showed.** Twelve minutes after a keeper's file system began to return EIO, a scan still had four copies, and `doctor` called the upload complete.

**Cause.** The scrub ignored errors of the disk, and every new connection restarted the ten minutes of absence. A scan of exactly five sites could use no sixth.

**Fix.** Any error marks a database as failing until a periodic check passes, and so does a check that takes a minute. The site then stays connected and hands
over what it can read, but sends no report and no vote. Its copies stop counting at once, and only a report ends its absence. Any member can take its place.
A keeper that passes its checks but takes no batch for ten minutes is replaced too.

**Cost.** Scans wait for a site while either of its databases fails.

**Test.** `test_doctor_learns_of_a_disk_that_dies_under_an_idle_site` in `tests/faults/test_site_copies.py`, and `only_a_report_ends_a_failing_sites_absence` in `crates/coordinator/src/keepers/tests.rs`.

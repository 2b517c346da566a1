# A file without rows verified, and the web server sent such files

**Status.** Fixed.

**Found by.** An outside test of the clients.

**How it showed.** A download that was cut after its header passed `verify`, which said that it lacked no row. The web server also sent an empty export and report of a failed scan, although the page hides those buttons.

**Cause.** A file without a sidecar is tried against every scan, and an empty one matches any scan that has no rows. Only the command line checked that an exported scan had run.

**Fix.** Such a file fails unless its scan is named. With `--scan` it is still taken for an export from before the first batch, and `verify` says how many rows it lacks.
The web server and the command line now share one check.

**Cost.** None.

**Test.** `test_a_file_that_is_cut_after_its_header_matches_no_scan` in `tests/e2e/test_verifying.py`, and `test_a_scan_that_never_ran_has_no_download` in `tests/e2e/test_web.py`.

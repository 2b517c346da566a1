# A file that lacks some `REFUSED` rows verifies against the ledger

**Status.** Fixed.

**Found by.** An outside test of the fixes for failing and full disks.

**How it showed.** A download of an incomplete scan was cut after the first of its 2,000 `REFUSED` rows. `verify` exited with 0.
Every published row is still checked and counted.

**Cause.** Only the check against a sidecar counts `REFUSED` rows, and a download has none.

**Fix.** Only an incomplete scan exports `REFUSED` rows, and then for every variant without a result. So a file that has one must have a row for each of the scan's variants,
whatever a resume has published since. Otherwise it needs `--filtered`. A `REFUSED` row for a variant that the scan did not ask for is rejected,
since an outside test hid ten removed rows behind ten such rows.

**Cost.** None. The scans of 0.1.0 are exempt. A file that was cut before its first `REFUSED` row still passes if it equals an export from while the scan ran.

**Test.** `test_a_file_that_is_cut_among_its_refused_rows_does_not_verify` and `test_refused_rows_of_variants_that_were_not_asked_for_do_not_verify` in `tests/e2e/test_verifying.py`.

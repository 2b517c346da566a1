# A file that lacks some `REFUSED` rows verifies against the ledger

**Status.** Open.

**Found by.** An outside test of the fixes for failing and full disks.

**How it showed.** A download of an incomplete scan was cut after the first of its 2,000 `REFUSED` rows. `verify` exited with 0.
Every published row is still checked and counted.

**Cause.** Only the check against a sidecar counts `REFUSED` rows, and a download has none.

**Fix.** None yet, and none was tried. A sound file from before a resume has other `REFUSED` rows than the ledger has now, so a plain count could reject it.

**Cost.** None so far.

**Test.** `tests/known_issues/test_serving.py::test_a_file_that_is_cut_among_its_refused_rows_does_not_verify`.

# `meta` took the `ADD` rows of an interaction model

**Status.** Fixed.

**Found by.** An outside test with other tools' files.

**How it showed.** `BETA` was 0.025 for 0.080, and all 20 hits were lost without a notice.

**Cause.** The other terms' rows were skipped, although beside them `ADD` is the effect where every covariate is zero.

**Fix.** A file with plink's `ADDx` or `DOMDEV` rows is refused. A file from which somebody has removed those rows cannot be told from a sound one.

**Cost.** None.

**Test.** `test_a_file_that_would_give_wrong_rows_is_refused` in `tests/e2e/test_meta.py`.

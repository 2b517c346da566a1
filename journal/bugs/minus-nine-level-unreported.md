# -9 in a categorical covariate drops people with no warning

**Status.** Fixed.

**Found by.** An outside test of the input files.

**How it showed.** The same column as a numeric covariate gives a notice.

**Cause.** Codes were reported only for columns that were read as numbers.

**Fix.** Every column of labels gives the notice too: categorical covariates, strata, filters and `--males`.

**Cost.** None.

**Test.** `tests/e2e/test_doubtful_phenotypes.py::test_minus_nine_among_labels_gives_a_notice`.

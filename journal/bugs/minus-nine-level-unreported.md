# -9 in a categorical covariate drops people with no warning

**Status.** Open.

**Found by.** An outside test of the input files.

**How it showed.** The same column as a numeric covariate gives a notice.

**Cause.** Codes are reported only for numeric columns. This comes from reading the code.

**Fix.** None yet. Proposed: report them for all.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_phenotype_files.py::test_minus_nine_in_a_categorical_covariate_gives_a_notice`, which
is expected to fail.

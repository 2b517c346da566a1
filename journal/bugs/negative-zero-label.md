# `-0.0` is another label than `0`

**Status.** Open.

**Found by.** An outside test of the input files.

**How it showed.** `--keep-if statin=0` lost 570 of 1,987 people. Strata and categorical covariates are
affected too.

**Cause.** A label is the number printed with its sign. This comes from reading the code.

**Fix.** None yet. Proposed: add zero before printing.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_phenotype_files.py::test_a_filter_for_zero_keeps_negative_zero`, which is
expected to fail.

# `covariates.csv` beside `covariates.tsv` is ignored

**Status.** Open.

**Found by.** An outside test of the input files.

**How it showed.** Scans use the earlier file.

**Cause.** Only the first file that exists is read. This comes from reading the code.

**Fix.** None yet. Proposed: refuse two.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_phenotype_files.py::test_two_covariate_files_that_disagree_are_not_used`,
which is expected to fail.

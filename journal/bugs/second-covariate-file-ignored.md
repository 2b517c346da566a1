# `covariates.csv` beside `covariates.tsv` is ignored

**Status.** Fixed.

**Found by.** An outside test of the input files.

**How it showed.** Scans use the earlier file.

**Cause.** Only the first file that existed was read. `cofit local up` chose among `phenotypes.tsv` and `phenotypes.csv`
in the same way.

**Fix.** Several such files must hold the same table, as a file and its gzipped copy do. Otherwise scans wait, and
`cofit local up` stops.

**Cost.** None for a site with one file.

**Test.** `tests/e2e/test_doubtful_phenotypes.py::test_two_covariate_files_that_disagree_are_waited_for`, and
`crates/phenotypes/tests/files.rs`.

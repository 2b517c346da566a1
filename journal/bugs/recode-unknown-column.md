# A line of `recode.txt` for an unknown column is ignored

**Status.** Open.

**Found by.** An outside test of the input files.

**How it showed.** With a misspelt name, the codes are used as values.

**Cause.** The names are not checked. This comes from reading the code.

**Fix.** None yet. Proposed: fail.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_phenotype_files.py::test_a_misspelt_column_in_the_recode_file_stops_the_scan`, which
is expected to fail.

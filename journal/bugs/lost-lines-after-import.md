# Lost lines go unnoticed after a new import

**Status.** Open.

**Found by.** An outside test of the input files.

**How it showed.** A phenotype file that was cut short is analysed.

**Cause.** The check is skipped whenever the genotyped people change. This comes from reading the code.

**Fix.** None yet. Proposed: remember people by a digest of their id.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_phenotype_files.py::test_lines_that_are_lost_during_a_new_import_are_noticed`, which
is expected to fail.

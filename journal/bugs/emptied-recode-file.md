# An emptied `recode.txt` is obeyed

**Status.** Open.

**Found by.** An outside test of the input files.

**How it showed.** After a failed copy, codes for missing values are used as values.

**Cause.** Only the file's existence is remembered. This comes from reading the code.

**Fix.** None yet. Proposed: wait, as for a phenotype file that has lost lines.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_phenotype_files.py::test_an_emptied_recode_file_is_not_obeyed`, which is
expected to fail.

# A cut last value is used in the first file that a site reads

**Status.** Open.

**Found by.** A review of the limits of the fixes to input files.

**How it showed.** `172.5` is read as `17`, and every row of that trait is wrong. The same holds for a new last value in
a file that never ends its last line.

**Cause.** [The check](file-cut-in-last-value.md) compares a file with the one before it.

**Fix.** None is known. The cut file is byte for byte a sound file from a program that does not end its last line, so
refusing it would stop those sites.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_genotype_files.py::test_a_first_phenotype_file_that_is_cut_in_its_last_value_is_not_used`,
which is expected to fail.

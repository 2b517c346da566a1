# A code among the true values of a second file fills a missing value

**Status.** Open.

**Found by.** A review of what the fixes to input files left.

**How it showed.** Thirty ages were `NA` in `phenotypes.tsv`. `covariates.tsv` had ten of them, and 99 for the other twenty, in a cohort aged 60 to 109.
The twenty were analysed as 99 years old, in rows with the status `OK`.

**Cause.** Either file may give a person's value. [A code is recognised](code-fills-missing-value.md) only if it lies far from the other values, or the file adds nothing else.

**Fix.** None yet. Such a number can also be a true value that only one file has.

**Cost.** None so far.

**Test.** `tests/known_issues/test_site_lists.py::test_a_code_among_true_values_does_not_fill_a_missing_value`, which is expected to fail.

# A region of a panel can be released twice

**Status.** Open.

**Found by.** An outside test of imputation.

**How it showed.** With other sample names, or lifted clear of its old positions, it is not recognised.

**Cause.** A small region has too few of the remembered markers. This comes from reading the code.

**Fix.** None yet. Proposed: ask for the flag whenever overlap cannot be ruled out.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_imputation.py::test_a_region_is_not_released_again_under_other_sample_names`, which
is expected to fail.

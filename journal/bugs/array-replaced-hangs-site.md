# An array that is replaced during imputation hangs the site

**Status.** Open.

**Found by.** An outside test of faults and upkeep.

**How it showed.** The site never becomes ready.

**Cause.** The gateway fixes the array's size once, and retries for ever. This comes from reading the code.

**Fix.** None yet. Proposed: start again if the file has changed.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_imputation.py::test_an_array_that_is_replaced_during_imputation_is_imputed_again`,
which is expected to fail.

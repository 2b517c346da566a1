# Unphased calls that are written as phased are imputed

**Status.** Open.

**Found by.** An outside test of imputation.

**How it showed.** About 6% of the dosages were off by over half an allele.

**Cause.** Only the separator is checked. This comes from reading the code.

**Fix.** None yet. Proposed: refuse an array whose heterozygotes all have one order.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_imputation.py::test_unphased_calls_that_are_written_as_phased_are_not_imputed`, which
is expected to fail.

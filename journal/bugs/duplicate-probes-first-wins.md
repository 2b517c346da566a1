# Of two probes that disagree, the first is used

**Status.** Open.

**Found by.** An outside test of imputation.

**How it showed.** The rows depend on the order of the two lines.

**Cause.** Duplicates are not compared. This comes from reading the code.

**Fix.** None yet. Proposed: compare them as the import does.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_imputation.py::test_the_order_of_two_probes_that_disagree_does_not_matter`,
which is expected to fail.

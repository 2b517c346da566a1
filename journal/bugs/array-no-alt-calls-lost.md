# Typed calls at a marker without ALT are replaced

**Status.** Open.

**Found by.** An outside test of the clients.

**How it showed.** PLINK 1.9 writes ALT `.` where nobody at the site has that allele. Such calls of 0 got
imputed dosages of up to 0.56.

**Cause.** An array's markers are matched by both alleles, without the import's rule for a record that lacks
one. This comes from reading the code.

**Fix.** None yet. Proposed: share the import's rule.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_imputation.py::test_typed_calls_at_a_marker_without_alt_are_kept`, which is
expected to fail.

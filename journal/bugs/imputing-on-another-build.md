# A site that imputes on another build adds nothing

**Status.** Open.

**Found by.** An outside test of imputation.

**How it showed.** It is named in `SITES`, and has no dosage in any row.

**Cause.** Nothing compares the model with the variant list. This comes from reading the code.

**Fix.** None yet. Proposed: run the import's check of coverage on the model.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_imputation.py::test_a_site_that_imputes_on_another_build_does_not_take_part`, which
is expected to fail.

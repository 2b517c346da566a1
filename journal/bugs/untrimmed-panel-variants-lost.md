# Panel variants with a shared first base are never imputed

**Status.** Open.

**Found by.** An outside test of imputation.

**How it showed.** `CA>CG` in the panel gives no estimate for the listed `A>G`.

**Cause.** The model's alleles are not trimmed. This comes from reading the code.

**Fix.** None yet. Proposed: trim them when the model is built or searched.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_imputation.py::test_panel_variants_with_a_shared_first_base_are_imputed`,
which is expected to fail.

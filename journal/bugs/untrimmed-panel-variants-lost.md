# Panel variants with a shared first base are never imputed

**Status.** Fixed.

**Found by.** An outside test of imputation.

**How it showed.** `CA>CG` in the panel gives no estimate for the listed `A>G`.

**Cause.** The model was searched by its untrimmed positions.

**Fix.** The variants that trimming moves are indexed by their new positions, for the array's markers and for the list. The model
itself, and so its digest, stays as it is.

**Cost.** The index takes one more pass over the model for the array, and one for the list. The time was not measured.

**Test.** `test_panel_variants_with_a_shared_first_base_are_imputed` in `tests/e2e/test_array_coverage.py`.

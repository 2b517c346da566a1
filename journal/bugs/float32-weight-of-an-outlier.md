# Float32 rounded an outlier's weight to zero

**Status.** Fixed.

**Found by.** An outside test of the fits.

**How it showed.** A few controls had an absurd covariate value, so that the null fit gave their outcome a probability
of 3e-8. Variants that went with the covariate were off by 2.5e-6.

**Cause.** The kernels formed a weight as |r| (1 − |r|) from a residual r in float32, which was 1 for those people.
Their residualised genotype was in the thousands, so their weight mattered.

**Fix.** A weight is computed in float64 before it is narrowed, wherever the residual is over 0.9.

**Cost.** One more comparison for each sample whenever a tile is loaded. The time was not measured.

**Test.** `test_a_weight_that_float32_rounds_to_zero` in `tests/e2e/test_uncounted_rounding.py`.

# A Cox variant that reverses a covariate with a huge value can lack its estimate

**Status:** Open.

**Found by:** Trials of the fix for [extreme values](cox-extreme-values.md).

**How it showed:** One person had a value of a million or more times the spread, and a variant reversed the sign of that covariate's coefficient. Its row was `NO_CONVERGENCE`. No row was wrong.

**Cause:** By reading, that person has no weight at the null fit, and nearly all of the covariate's information at the variant's. That exceeds the range of the sums, so every step towards it is halved.

**Fix:** None yet, and none was tried. Each variant would need its own whitening.

**Cost:** None so far.

**Test:** `test_a_variant_that_reverses_a_covariate_with_a_huge_value_is_fitted`, which is expected to fail.

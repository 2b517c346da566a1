# A Cox variant that reverses a covariate with a huge value could lack its estimate

**Status:** Fixed.

**Found by:** Trials of the fix for [extreme values](cox-extreme-values.md).

**How it showed:** One person had a value of a million or more times the spread, and a variant reversed the sign of that covariate's coefficient. Its row was `NO_CONVERGENCE`. No row was wrong.

**Cause:** That person has no weight at the null fit, and nearly all of the covariate's information at the variant's. That exceeds the range of the sums, so every step towards it is halved.

**Fix:** In a scan with extreme values, each sum takes two words and may be 1e10 times as large. A step that follows a shortened one also starts short, so that it is not halved twenty times again.

**Cost:** Such a scan's rounds take 16 bytes for each number, which is at least twice as much as before. A Cox fit may take 300 rounds in place of 150.

**Test:** `test_a_variant_that_gives_an_outlier_a_large_hazard_is_fitted`.

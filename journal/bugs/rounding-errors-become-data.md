# Rounding errors split labels and small differences, and are fitted as a covariate

**Status.** Fixed.

**Found by.** An outside test of the core.

**How it showed.** `--keep-if dose=0.3` kept 495 of 1,533 people when `dose` was a sum. Follow-up as a difference of decimal years gave Cox rows off by 3.6e-4. A site covariate that was 5.3 for everybody at one site, but for rounding, moved rows by 0.011.

**Cause.** Labels had every digit, the tolerance for ties ignored that a difference has its operands' errors, and only an exact constant counted as one.

**Fix.** Numbers are also tied within 1e-10, if that is under 1e-8 of their size. A derived label has the fewest decimals that are tied with its value, and so has a column whose analysed values are all tied. Replacing every run of ties by one value was rejected, since it would change the digests of many columns in the history.

**Test.** `tests/e2e/test_computed_columns.py`.

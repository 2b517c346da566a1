# A trait that a covariate nearly decides could stop its scan

**Status.** Fixed.

**Found by.** An outside test of this release's fixes.

**How it showed.** With site covariates and a small site, that site declined every batch and its workers were
blamed. The scan ended `incomplete` after the timeout.

**Cause.** The small site's weights nearly vanish along some of its own columns, which become huge when they are whitened.
The shortcuts compute in float32 and keep every residual above 1e-25, so their sums with such columns are meaningless
and exceed their bounds.

**Fix.** The null fit turns the shortcuts off if its pooled bound on the length of a row is above 2^25. The scan then runs
as with `--full-newton`. That bound was already known to every site, so no new total is opened.

**Cost.** Such a scan is slower. The shortcuts' error bounds could hardly have ended any of its fits.

**Test.** `test_a_trait_that_a_covariate_nearly_decides` in `tests/e2e/test_firth.py`.

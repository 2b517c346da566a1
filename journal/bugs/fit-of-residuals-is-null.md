# A fit of ranked residuals gives every term no effect

**Status.** Fixed.

**Found by.** An outside test of the analyses.

**How it showed.** With `--rint-residuals`, a score that explained 14% of the trait had a `P` of 0.97.

**Cause.** The sites regress the covariates out of the trait first.

**Fix.** A fit or a study of fits with the option is refused, and so is `fit --scan` of a scan that had it.

**Test.** `test_a_fit_that_cannot_be_made_says_why`, `test_a_scan_of_ranked_residuals_has_no_terms`.

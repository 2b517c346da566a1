# A scan can fail as "cannot be fitted accurately" if a site's only case has a code for missing values

**Status.** Open.

**Found by.** The generated cohorts of the fix for [other such failures](fit-called-inaccurate.md).

**How it showed.** It happened to 1 of 2,400 cohorts with a code. A site had its own intercept and one case, who had 9999999 in a shared covariate.

**Cause.** The search proves that a maximum exists. But there the code puts the case so far from the site's controls that every weight at that
site is zero in float64, and the site's check of its own columns has no answer.

**Fix.** None yet. The further searches of that fix do not help, since nobody is separated. Leaving the site out would give the right `BETA` of maximum
likelihood, but not the model's `N`, and Firth's penalty depends on the weights that were lost. That was not built.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_firth.py::test_a_site_whose_only_case_has_a_code_for_missing_values_is_fitted`, which is expected to fail.

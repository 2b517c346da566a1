# A scan could fail as "cannot be fitted accurately" if a site's only case has a code for missing values

**Status.** Fixed.

**Found by.** The generated cohorts of the fix for [other such failures](fit-called-inaccurate.md).

**How it showed.** It happened to 1 of 2,400 cohorts with a code. A site had its own intercept and one case, who had 9999999 in a shared covariate.

**Cause.** The search proves that a maximum exists. But there the code puts the case so far from the site's controls that every weight at that
site is zero in float64, and the site's check of its own columns has no answer.

**Fix.** The site's likelihood is flat across the gap between its cases and controls. So its intercept now stays near the edge, where the nearest person of the larger class has log odds
of about 60. Leaving the site out would have given the same `BETA`, but not the model's `N`.

**Cost.** None for other sites. Such a site's weight is too small for [Firth's climb](nearly-separated-site-stalls.md) to start.

**Test.** `test_a_site_whose_only_case_has_a_code_for_missing_values_is_fitted` in `tests/e2e/test_separation.py`, which now also compares the estimates.

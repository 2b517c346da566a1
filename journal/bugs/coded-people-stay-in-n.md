# Separated people with a code for missing values stayed in `N`

**Status.** Fixed.

**Found by.** The exact reference of the fix for [scans that were called inaccurate](fit-called-inaccurate.md).

**How it showed.** In 2 of 3,300 hostile cohorts, `N` and `N_CASES` counted three or five people whom a shared covariate separates. They had 9999999 in a site
covariate. In the cohort that we refitted they had no weight, and `BETA` and `SE` were right.

**Cause.** A site ignores the move of a coded person if rounding could explain it, and leaves them to the next search. But once the others were left
out, the separating covariate differed from zero only in the coded people. It was dropped as collinear with the code, so no search found them.

**Fix.** Such a move counts if the direction also separates that person without one of the site covariates. The site decides that alone.
That was not enough, and it now applies only where the direction [cannot do without the coded covariates](site-code-wrong-people.md).

**Cost.** A site with such people recomputes the direction once for each site covariate. The time was not measured.

**Test.** The last case of `test_a_code_beside_covariates_that_separate_people` in `tests/e2e/test_separation.py`.

# A code for missing values can leave out people who are not separated

**Status.** Open.

**Found by.** The generated cohorts of the fix for [codes in site covariates](site-code-wrong-people.md), which an outside test of this release's fixes led to.

**How it showed.** Four of 3,701 hostile cohorts lost people who had a code such as 9999999, while other covariates separated
other people. The code was in a shared covariate in three of them, and in a site covariate in the fourth. In one, `N` was 706 instead of 717. We did not compare their `BETA`. Another 24 failed as "cannot be fitted accurately" although a fit exists,
and these were not traced. The outside test saw eight such failures in 1,060 cohorts, and the three that it looked at had two coded covariates.

**Cause.** The direction that the search finds keeps a trace of the coded covariate, such as a coefficient of 1e-7. That moves the coded people by more
than 1/2, so they are left out. It moves others against their status, but by so little that the search takes it for rounding error.
In the fourth cohort this happened in a site's search of its own columns, before any total was formed.

**Fix.** None yet. That fix changes how a site recomputes a direction, and not the search. The search could first go without the covariates that have
extreme values. For shared ones the sites would have to agree on which those are, which reveals further totals. That was not tried. Declare the code in `recode.txt`.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_codes.py::test_a_code_in_a_shared_covariate_changes_nobodys_separation`, which is expected to fail. It is
not strict, because rounding depends on the processor.

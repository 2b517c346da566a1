# With codes for missing values in two covariates, a logistic scan can analyse the wrong people

**Status.** Open.

**Found by.** An outside test of this release's fixes.

**How it showed.** Three of about 560 hostile cohorts had another `N` than exact arithmetic gives. Each had two covariates with undeclared codes such
as 9999999, and two other covariates whose difference separates people. In one, a site's 108 separated people stayed in the fit, and `BETA` was
-1.285 instead of -0.896, with the status `OK`. The others had six people too few and one too many, and the right `BETA`. None of about 500 more mixed cohorts was wrong.
Eight of all these cohorts failed as "cannot be fitted accurately" although a fit exists. The three that were looked at had two coded covariates.

**Cause.** It has not been traced yet.

**Fix.** None yet. Declare the codes in `recode.txt`.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_codes.py::test_two_coded_covariates_leave_out_exactly_the_separated_people`, which is expected to fail. It is
not strict, because rounding depends on the processor.

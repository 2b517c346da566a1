# A scan can fail as "cannot be fitted accurately" although a fit exists

**Status.** Open.

**Found by.** The generated cohorts of the fix for [separation](separation-missed.md).

**How it showed.** It happened to 4 of 6,000 hostile cohorts, each with a code for missing values beside other
covariates that separate people.

**Cause.** Rounding leaves open both whether the maximum exists and whether those left out are separated.

**Fix.** None yet.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_firth.py::test_a_code_for_missing_values_beside_other_separation_is_fitted`,
which is expected to fail.

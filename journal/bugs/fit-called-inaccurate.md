# A scan can fail as "cannot be fitted accurately" although a fit exists

**Status.** Open.

**Found by.** The generated cohorts of the fix for [separation](separation-missed.md).

**How it showed.** It happened to 4 of 6,000 hostile cohorts, each with a code for missing values beside other
covariates that separate people.

**Cause.** Rounding leaves open both whether the maximum exists and whether those left out are separated.

In the test's cohort, one site's own search cannot end before the coded people have come to rest, about 1e9 out. From
there on, the moves against people's outcomes stay at two to four times the search's estimate of its rounding, so no step counts
as separating.

**Fix.** None yet. Iterative refinement of the own columns' step changed no outcome in 200 such cohorts, so the error
is probably in the columns themselves. A larger allowance for rounding could take a code for separation, and so give wrong
rows instead of a failed scan.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_firth.py::test_a_code_for_missing_values_beside_other_separation_is_fitted`,
which is expected to fail.

# A code that several covariates share makes them count as collinear

**Status.** Open. It follows from the documented rule for collinear covariates.

**Found by.** The generated cohorts of an outside test of the core.

**How it showed.** About 3% of the people had -9999 in each of four principal components, which were site covariates with a standard deviation of 0.01.
`N` was 551, where exact arithmetic on all the columns gives 525, and one `BETA` was -0.618 instead of -0.460. The status was `OK`.
The scan had a notice of a code for each site and column, but none of a dropped site covariate.

**Cause.** The code makes up nearly all of each column's variance, and is the same in all of them. Beside the first component the others had a 1 - R² of
3e-11 to 8e-11, except for one at one site, so [they were dropped](../../docs/models.md#site-covariates). The 26 people whom only they separate stayed in `N`.
Both rows equal the pooled fit without the dropped columns to 1e-7. So the search for separated people is right, unlike in [the bug that makes `N` too small](coded-people-left-out.md).
A linear scan loses the adjustment in the same way. The rule also drops shared covariates, but names them in a notice.

**Fix.** None was tried. The limit of 1e-10 is part of the model's definition, and a lower one would only move the problem to a larger code.
Declare the code in `recode.txt`, as the notices say.

**Cost.** None.

**Test.** `tests/known_issues/test_codes.py::test_a_code_in_all_principal_components_does_not_cost_their_adjustment`, which is expected to fail.

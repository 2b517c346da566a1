# A scan fails if its separation needs a site covariate's code

**Status.** Fixed. It came with the fix for codes in site covariates, `ba5346be`.

**Found by.** An outside test of this release's fixes.

**How it showed.** A site covariate equalled a shared one, except for a code of eight or nine digits that only cases
had. The scan failed as "cannot be fitted accurately", in 7 of 120 hostile models. No row was wrong.

**Cause.** The direction moves nobody without the coded covariate, and `moves_without_codes` takes that for
a sound direction.

**Fix.** A site keeps the coded covariate if, without it, nobody is separated, somebody moves further back, and the median move is 100 times as large.
A first version compared only the largest moves back, and lost two people in one cohort. With further codes, such a scan can still
[fail as others do](coded-people-left-out.md).

**Cost.** None was measured.

**Test.** `test_a_separation_that_needs_the_coded_covariate_is_fitted` in `tests/e2e/test_separation.py`, and the comparison with exact arithmetic on that page.

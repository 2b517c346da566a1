# A scan fails if its separation needs a site covariate's code

**Status.** Open. It came with the fix for codes in site covariates, `ba5346be`.

**Found by.** An outside test of this release's fixes.

**How it showed.** A site covariate equalled a shared one, except for a code of eight or nine digits that only cases
had. The scan failed as "cannot be fitted accurately", in 7 of 120 hostile models. No row was wrong.

**Cause.** By reading, the direction moves nobody without the coded covariate, and `moves_without_codes` takes that for
a sound direction.

**Fix.** None has been tried. The moves without the code could be required to separate somebody, but that may bring back
the wrong rows that the fix ended, so it needs a run over thousands of cohorts. The fix was kept, since a failed scan is
the lesser harm.

**Cost.** None.

**Test.** `tests/known_issues/test_codes.py::test_a_separation_that_needs_the_coded_covariate_is_fitted`, which is
expected to fail.

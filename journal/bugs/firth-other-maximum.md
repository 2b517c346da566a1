# Firth's fit can end at another maximum

**Status.** Open.

**Found by.** An outside test of the fits.

**How it showed.** With site covariates and few cases, 5 of 30 rows were off by up to 0.044, and in another
cohort 6 of 89 by up to 0.16. Heavy-tailed covariates do it too, and the penalised null model behind `P` has
the same problem.

**Cause.** The penalised likelihood has several maxima, and which one a climb reaches depends on its steps.
This comes from reading the code.

**Fix.** None yet. Proposed: define the estimate so that it does not depend on the path, or publish none where
climbs disagree.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_firth.py::test_firths_fit_with_site_covariates_ends_at_the_documented_maximum`, which
is expected to fail.

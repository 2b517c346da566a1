# A trait that a covariate nearly decides can stop its scan

**Status.** Open.

**Found by.** An outside test of this release's fixes.

**How it showed.** With site covariates and a small site, that site declines every batch and its workers are
blamed. The scan ends `incomplete` after the timeout.

**Cause.** It was not traced. The site's sums exceed their bounds only without `--full-newton`, probably because
its weights nearly vanish, which makes its own columns huge once they are scaled.

**Fix.** None yet. Proposed: take the exact path for a variant whose sums are out of range.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_firth.py::test_a_trait_that_a_covariate_nearly_decides_does_not_stop_its_scan`, which
is expected to fail.

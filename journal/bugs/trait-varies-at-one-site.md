# A trait that varies at one site is published

**Status.** Open.

**Found by.** An outside test of privacy.

**How it showed.** If the others fill it with one number, or one site has a far larger unit, each row is that
site's own score. This holds under `strict` too.

**Cause.** The test that a sum is shared looks only at covariates. This comes from reading the code.

**Fix.** None yet. Proposed: test the trait and the offsets too.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_disclosure.py::test_a_trait_that_varies_at_one_site_is_not_published`,
which is expected to fail.

# The outlier check skips columns with two values

**Status.** Open.

**Found by.** An outside test of privacy.

**How it showed.** One scan gave one person's genotype at every variant. Under `strict`, a registered 0/1
covariate that is rare in a stratum gave three people's.

**Cause.** Only columns that look quantitative are tested. This comes from reading the code.

**Fix.** None yet. Proposed: test every shared column.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_disclosure.py::test_a_trait_that_is_nearly_all_one_persons_is_held`, which
is expected to fail.

# Every plan of a scan of X waited for the site's workers

**Status.** Fixed. No release had it.

**Found by.** The test suite.

**How it showed.** With a worker paused, a scan got no plan.

**Cause.** [The comparison of the sexes](halved-males-on-few-variants.md) read 256 variants for each plan, although its
answer is the same for every scan.

**Fix.** A gateway remembers that its present genotypes and sexes have passed.

**Cost.** None.

**Test.** `tests/e2e/test_site_covariates.py::test_separated_people_are_left_out_also_after_losing_the_disk`, unchanged.

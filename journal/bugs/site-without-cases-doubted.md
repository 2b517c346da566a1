# A site with few or no cases was said to have shuffled its people

**Status.** Fixed.

**Found by.** The suite, once a failed check began to [refuse a scan's rows](../doubted-scans.md). Before that it was a notice, which the test did not read.

**How it showed.** In a logistic scan without site intercepts, a site with no cases was told that the strongest hits have no effect on its trait. The scan was then doubted, although its data were sound.

**Cause.** The check took the site's weights from the pooled null fit, which expects the pooled rate of cases. A site with a far lower rate then has a slope near zero and too small a standard error.

**Fix.** The check first fits the site's own intercept. A site without cases or without controls abstains.

**Cost.** None. With site intercepts the weights are as before.

**Test.** `tests/e2e/test_cox.py::test_a_study_and_python_give_the_rows_of_lone_scans`, and `a_site_is_judged_at_its_own_rate_of_cases` in `crates/qc`.

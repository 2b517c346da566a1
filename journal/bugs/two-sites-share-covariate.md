# Two sites may supply nearly all of a covariate

**Status.** Open.

**Found by.** An outside test of privacy.

**How it showed.** Each can subtract its own part of a total and read the other's. Without site intercepts, a
value that only two sites share does the same.

**Cause.** The test refuses only one dominant site. This comes from reading the code.

**Fix.** None yet. Proposed: count each site for at most a third.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_disclosure.py::test_a_covariate_that_two_sites_dominate_is_not_used`,
`tests/known_issues/test_disclosure.py::test_a_covariate_whose_value_only_two_sites_share_is_not_used`, which
are expected to fail.

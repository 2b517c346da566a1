# Two sites may supply nearly all of a covariate

**Status.** Fixed.

**Found by.** An outside test of privacy.

**How it showed.** Each can subtract its own part of a total and read the other's. Without site intercepts, a
value that only two sites share does the same.

**Cause.** The test refused only one dominant site.

**Fix.** No site knows another's share, so none can add up the two largest. Instead each casts a vote that is capped at one in every direction, and the
votes must add up to 2.4 (`regression/src/null/combinations.rs` has the proof). That covers every combination of the columns, such as a covariate less
twice the intercept. Usually three sites say that they have enough of everything, and nothing else is opened. Otherwise the votes are added, rounded so
that a small site's covariances do not show. They are sums over people without genotypes, and the null fit has already opened their exact total.

Without site intercepts, a value that three sites share passes. A variant then needs carriers at three of them.

**Cost.** A shared covariate is refused if a consortium's third site has almost none of it, and so is a model with more covariates than that site
has people. The test can also refuse a categorical covariate whose levels are each at only three sites. Each runs as a site covariate.

**Test.** `test_a_combination_of_columns_that_two_sites_supply_is_refused` in `tests/disclosure/test_one_site.py`.

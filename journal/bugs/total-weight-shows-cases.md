# The null fit's total weight can give each site's number of cases

**Status.** Open.

**Found by.** An outside test of the rules for one site's sums.

**How it showed.** With six sites of known sizes, site intercepts and no covariates, a search on one total gave every site's exact number of cases in 8 of 8 scans.
Every site learns that total, and the plan in the ledger holds it. The same search on two strata gives the status of a site's one person in their difference.
It was not tried with covariates or with more sites.

**Cause.** In such a model a site's weights add up to `cases * controls / people`. The total has 15 digits, and only one way to divide the cases fits it.

**Fix.** None has been tried. Rounding this total would not be enough, since the null fit's likelihood is another exact function of the same counts.

**Cost.** None so far, since nothing has changed.

**Test.** `test_the_plan_does_not_show_each_sites_number_of_cases` in `tests/known_issues/test_disclosure.py`, which is expected to fail.

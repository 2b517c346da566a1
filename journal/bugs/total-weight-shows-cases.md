# The null fit's total weight can give each site's number of cases

**Status.** Open.

**Found by.** An outside test of the rules for one site's sums.

**How it showed.** With six sites of known sizes, site intercepts and no covariates, a search on one total gave every site's exact number of cases in 8 of 8 scans.
Every site learns that total, and the plan in the ledger holds it. The same search on two strata gives the status of a site's one person in their difference.
It was not tried with covariates or with more sites.

**Cause.** In such a model a site's weights add up to `cases * controls / people`. The total has 15 digits, and only one way to divide the cases fits it.

**Fix.** A continuous covariate did not help as much as we had said. The sites still opened exact functions of the counts: the trait's squares within sites, and either the first step's loss or
the test for different case rates. Each site now rounds its part of those three.

Scans with site intercepts and no such covariate remain. Rounding the plan's totals would pass the test and close nothing: each variant's score is the cases' alleles less every site's allele count times its case rate, and must be exact.
The published rows can give the same counts. We scanned the test's six sites, each of which lacked 200 of 1,200 variants. A variant's `SE` then shows how much of the weight its absent site has.
From `BETA`, `SE`, `ALT_FREQ`, the total of cases and which site lacks each variant, we got 21.0, 17.1, 23.9, 15.1, 19.1 and 21.9 cases. The true counts were 21, 17, 24, 15, 19 and 22. No change to the protocol can hide that while rows are exact.

Holding those scans would close it, but they are the plainest that a charter allows, and each would need every site's consent. We did not build that.

**Cost.** A null fit whose covariates have no effect at all takes one more round.

**Test.** `test_the_plan_does_not_show_each_sites_number_of_cases` in `tests/known_issues/test_disclosure.py`, which is expected to fail.
The rounding has `totals_that_follow_only_from_the_sites_cases_are_coarse` in `crates/regression`.

## Known issue: One person's data, rank 90

**A total can give each site's number of cases,** in a logistic scan with site intercepts and no continuous covariate. It takes a site or coordinator that knows the sites' sizes, and was shown with six sites. Two strata can then give one person's status.

**Meanwhile.** Adjust for a continuous covariate, so that the total no longer follows from counts alone.

**Shown by.** `test_the_plan_does_not_show_each_sites_number_of_cases`

# A trait that varies at one site is published

**Status.** Fixed.

**Found by.** An outside test of privacy.

**How it showed.** If the others fill it with one number, or one site has a far larger unit, each row is that
site's own score. This holds under `strict` too.

**Cause.** The test that a sum is shared looked only at covariates.

**Fix.** The trait is tested at three levels.

1. The share check weighs each site by the trait's sum of squares about the site's own mean. If one site has over 90%, or two over 99.5%, the scan is
   held, and runs only with an approval and those sites' consent. It is a hold and not a refusal, since one site may well have most cases.
2. The null fit tests [every combination](two-sites-share-covariate.md) of the trait and the covariates, after the offsets and each site's own
   columns. That refuses a trait that five sites compute from age. Without the covariate it can be scanned.
3. A variant needs carriers at three of the sites at which the trait varies, and at three of those that have a material part of it.

The share check can be probed with dry runs, so it opens only totals of weights that are rounded to 20%, and votes. Its reason names no site.

**Cost.** An admission takes up to four more rounds, and a null fit about five. [The measurements](../disclosure.md#what-the-rules-for-one-sites-sums-cost)
give the share of scans held.

**Test.** `test_a_trait_that_few_sites_supply_runs_only_with_their_consent` and
`test_a_variant_needs_carriers_at_three_of_the_sites_that_supply_a_column` in `tests/disclosure/test_one_site.py`, and
`crates/disclosure/tests/checks/sharing.rs`.

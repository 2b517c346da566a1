# A registered site covariate can give one site's own scan of it

**Status.** Open.

**Found by.** An outside test of the disclosure checks.

**How it showed.** All sites recorded `statin`, but all except one left the trait blank for people who took it. Scans with and without `--site-covar statin` ran unheld, under either policy.
Their difference had a correlation above 0.999 with that site's own scores.

**Cause.** `Evaluator::scan` digests a registered column over everyone, so the pair check does not see where it varies among the analysed.

**Fix.** None yet. Such a covariate could be compared with zero among the scan's own people.

**Test.** `test_a_registered_site_covariate_does_not_give_one_sites_own_scan` is expected to fail.

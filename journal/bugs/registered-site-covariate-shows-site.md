# A registered site covariate can give one site's own scan of it

**Status.** Fixed.

**Found by.** An outside test of the disclosure checks.

**How it showed.** All sites recorded `statin`, but all except one left the trait blank for people who took it. Scans with and without `--site-covar statin` ran unheld, under either policy.
Their difference had a correlation above 0.999 with that site's own scores.

**Cause.** `Evaluator::scan` digests a registered column over everyone, so the pair check does not see where it varies among the analysed.

**Fix.** The share check weighs a registered site covariate too. Each site at which it varies among the analysed weighs one, so one or two such sites hold the scan until they consent.
Digesting it among the analysed would have done the same, but would have added every registered PC of every scan to the history.

**Cost.** One more total and two votes for each such covariate at admission, and no round.

**Test.** `test_a_registered_site_covariate_does_not_give_one_sites_own_scan` in `tests/disclosure/test_shares.py`, and
`a_registered_site_covariate_must_vary_among_the_analysed_at_three_sites_or_none` in `crates/disclosure`.

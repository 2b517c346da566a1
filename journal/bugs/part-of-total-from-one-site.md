# An exact total shows a part that only one site has

**Status.** Open.

**Found by.** A review of the shared pass, in the [unreleased work](../../experiments/unreleased-work/README.md)
that followed 0.2.0.

**How it showed.** If only one site has fractional dosages, `ALT_FREQ` and `N_CALLED` give the fractional part
of its sum. If only one site has missing calls, `N_CALLED` gives their number.

**Cause.** Counts and sums are exact, and the carrier filter looks at neither.

**Fix.** None is known that keeps results exact. The pooled fit fills missing dosages with the exact pooled mean, so every site needs that mean, and it is the quotient of the two totals. With hard calls it is a fraction
whose denominator gives the number of calls. A shared intercept needs the exact sum too. Coarser columns would pass the test, and leave all that to the sites.

To hide the fraction, a site would have to move its sum by up to half an allele. We simulated that for 60 variants, from rare to common, that one of five sites lacks, with a trait that is 0.3 standard deviations higher there.
`BETA` missed 1e-6 in 60 rows with 1,500 people, in 56 with 30,000 and in 37 with 620,000. The worst errors were 4e-4 to 8e-4.

Withholding such variants would remove every variant of a consortium in which one site imputes. Ending the
[shared arithmetic](shared-pass-shows-more.md) did not help, because a lone scan's totals show the same.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_disclosure.py::test_a_row_does_not_show_the_fractional_part_of_one_sites_sum`, which is
expected to fail.

## Known issue: One site's data, rank 50

**An exact total shows a part that only one site has,** such as the fractional part of its dosages' sum, or its number of missing calls.

**Meanwhile.** Have three or more sites supply each kind of data.

**Shown by.** `test_a_row_does_not_show_the_fractional_part_of_one_sites_sum`

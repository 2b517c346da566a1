# An exact total shows a part that only one site has

**Status.** Open.

**Found by.** A review of the shared pass, in the [unreleased work](../../experiments/unreleased-work/README.md)
that followed 0.2.0.

**How it showed.** If only one site has fractional dosages, `ALT_FREQ` and `N_CALLED` give the fractional part
of its sum. If only one site has missing calls, `N_CALLED` gives their number.

**Cause.** Counts and sums are exact, and the carrier filter looks at neither.

**Fix.** None is known that keeps results exact. The pooled fit fills missing dosages with the exact pooled mean, so every site needs that mean, and it is the quotient of the two totals. With hard calls it is a fraction
whose denominator gives the number of calls. A shared intercept needs the exact sum too. Coarser columns would pass the test, and leave all that to the sites.

Withholding such variants would remove every variant of a consortium in which one site imputes. Ending the
[shared arithmetic](shared-pass-shows-more.md) did not help, because a lone scan's totals show the same.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_disclosure.py::test_a_row_does_not_show_the_fractional_part_of_one_sites_sum`, which is
expected to fail.

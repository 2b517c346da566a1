# Some rows get `NO_CONVERGENCE` although float64 can give them

**Status.** Open only for dosages that are no multiples of a usual fraction, such as those with over twelve decimals. It came with the fix for [the rounding of the fill](last-digit-of-the-fill.md).

**Found by.** That fix, and an outside test of this release's fixes.

**How it showed.** With `--condition`, 8,000 people and a trait with a standard deviation of 60, 15 close proxies that
one site lacked had no estimate. Release 0.2.0 gave them to 3e-7. Other rows with missing dosages, or with faint dosages
near 2, were lost only with a far larger `SE`.

**Cause.** The fill's rounding is multiplied by the sum of the residuals of the people without a dosage. That sum [may
be one site's own](status-shows-a-sites-mean.md), so the rule takes it at its largest. The rule also did not know
whether the sites store dosages exactly, as codes, or as rounded floats.

**Fix.** The rounding is gone wherever every site stores the dosages as codes. The sites pool their sums of codes to 72 bits after the point (`batch/exact_means.rs`), and the kernels centre each dosage with twice the digits
of float64 (`task/exact.rs`). They subtract the conditioning variants from a close proxy in the same way, so that only the small difference is projected.

Every round of a least-squares fit uses those digits. A gateway could otherwise compare a corrected total with an uncorrected one, and get that sum of residuals.

| `bench/rounding.py --cohorts 4` | rows | without an estimate before | now | worst error now |
|---|---|---|---|---|
| `--seed 2`, quantitative traits in units up to 30,000 | 58,800 | 1,982 | 2 | 1.3e-7 |
| the same in millions, where `BETA` runs out of digits | 11,200 | 1,988 | 1,240 | 1.5e-7 |
| `--seed 1 --share 0.3`, binary traits | 10,080 | 140 | 0 | 1.1e-7 |

One new row, with an `SE` of 1e8, seemed to be off by 1.1e-6. A fit in exact fractions showed that 1.05e-6 of this was the error of the reference in extended precision.
The reference now subtracts the lead in whole steps, and agrees with the fractions to 4e-10 on that cohort's four hardest proxies.

Smaller margins had failed. On 600 rows of proxies and ordinary variants, they gave:

| Share of the largest sum that the rule assumes | 1 | 0.3 | 0.1 | 0.03 | 0 |
|---|---|---|---|---|---|
| Rows without an estimate | 186 | 153 | 114 | 85 | 59 |
| Wrong rows | 0 | 0 | 0 | 3 | 20 |

That left floats, males' halved dosages and Firth's fits of faint ones, which [have since got the same coding](../exact-codings.md).

**What remains.** A float that is not the rounding of a usual fraction does not say what it was rounded from, so such variants keep the earlier rule. With site intercepts a conditioning variant is centred,
and so rounded again, and then only nine decimals or 24 bits can be recognised.

**Cost.** A batch with rows that the shared pass leaves to exact least squares takes up to two more short rounds. A close proxy takes one more read and round. Workers keep a copy of each conditioning variant.

**Test.** `test_close_proxies_that_a_site_lacks_keep_their_estimates`, `test_faint_dosages_near_two_keep_their_estimates` and `test_firths_fit_of_a_proxy_is_right_where_a_site_lacks_it`
in `tests/e2e/test_uncounted_rounding.py`. `tests/e2e/test_exact_codings.py` has the other kinds. `test_close_proxies_with_sixteen_digits_keep_their_estimates` is expected to fail.

## Known issue: Smaller broken promises, rank 40

**Some rows get `NO_CONVERGENCE` although float64 can give them,** if dosages have over twelve decimals, or a conditioning variant's have over nine in a scan with site intercepts. The rows have an `SE` of several hundred or more, as close proxies of a conditioning variant do.

**Meanwhile.** Rescale the trait, or write the dosages with fewer decimals.

**Shown by.** `test_close_proxies_with_sixteen_digits_keep_their_estimates`

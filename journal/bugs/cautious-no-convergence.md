# Some rows get `NO_CONVERGENCE` although float64 can give them

**Status.** Open. It came with the fix for [the rounding of the fill](last-digit-of-the-fill.md).

**Found by.** That fix, and an outside test of this release's fixes.

**How it showed.** With `--condition`, 8,000 people and a trait with a standard deviation of 60, 15 close proxies that
one site lacked had no estimate. Release 0.2.0 gave them to 3e-7. Other rows with missing dosages, or with faint dosages
near 2, are lost only with a far larger `SE`.

**Cause.** The fill's rounding is multiplied by the sum of the residuals of the people without a dosage. That sum [may
be one site's own](status-shows-a-sites-mean.md), so the rule takes it at its largest. The rule also does not know
whether the sites store dosages exactly, as codes, or as rounded floats.

**Fix.** None yet. We built the program with smaller margins, and compared 600 rows of such proxies and ordinary variants, in three units, with fits in extended
precision. The rule as it stands leaves 186 without an estimate.

| Share of the largest sum that the rule assumes | 1 | 0.3 | 0.1 | 0.03 | 0 |
|---|---|---|---|---|---|
| Rows without an estimate | 186 | 153 | 114 | 85 | 59 |
| Wrong rows | 0 | 0 | 0 | 3 | 20 |
| Worst error | 1.2e-7 | 2.6e-7 | 7.6e-7 | 1.2e-6 | 3.4e-6 |

The true sum was about 0.3 of the largest here, and it reaches the largest if a site differs enough. So a share that gains many rows is wrong in another
cohort. Without the rule, one row of the test's own cohort is off by 1.7e-6, so no margin can pass that test.

The rows would be accurate if the two means, and the
conditioning variant's column of the design, had more digits than one float64. That was designed, and not built.
Each site could add the means' lost digits, times its sum of those residuals, to its product with the trait. But a
gateway knows those digits, so comparing a corrected total with an uncorrected one would give it that sum. Every round,
the first visit's too, would have to use the longer means from the start, and plans would have to store them.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_rounding.py::test_close_proxies_that_a_site_lacks_keep_their_estimates`, which is
expected to fail.

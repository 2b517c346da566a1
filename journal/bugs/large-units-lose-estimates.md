# Traits in large units lost estimates that float64 can give

**Status.** Fixed. No release had this bug. Rows with missing dosages [can still be lost](cautious-no-convergence.md).

**Found by.** An outside test of this release's fixes.

**How it showed.** A cost with a standard deviation of 2e7, in 60,000 people with hard calls, gave `NO_CONVERGENCE` for
11 of 150 variants. Release 0.2.0 gave them all to 5e-8.

**Cause.** A plain sum can round the non-carriers' equal terms all the same way. [An earlier
fix](last-digit-of-the-fill.md) charged every row for the worst of that, and withheld a row from a `BETA` or `SE` of
1e9 divided by the root of the number of people.

**Fix.** The kernel for cross products now compensates its sums of squares and of products with the trait. A row for
which plain sums could matter takes the second round, which uses that kernel. The limit is then about 5e8, whatever the
number of people. Faint dosages near 2, and nearly collinear variants, keep the earlier limit.

The reference fit in `tests/e2e/rounding_cohort.py` was itself off by over 1e-6 for faint dosages near 2, which may have
inflated the earlier allowance. It now subtracts the median exactly before it fits.

**Cost.** That kernel does twelve more additions for each sample. The time was not measured.

**Test.** `test_rare_variants_keep_their_estimates_for_a_trait_in_large_units` in
`tests/e2e/test_uncounted_rounding.py`. Among the `pooled` tests of `cofit-kernels`, only
`a_quantitative_trait_in_any_units` now accepts rows without an estimate, and it caps their number.

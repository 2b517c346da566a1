# The last digit of the fill for missing dosages moved huge estimates

**Status.** Fixed.

**Found by.** An outside test of the fits.

**How it showed.** With `--condition`, near copies of that variant which one site lacked were `OK` and off by up to
8.5e-6, in least squares and in Firth's fit. Their SE was in the thousands.

**Cause.** Even in float64 the two means that fill missing dosages are off by about 1e-16. That error is the same for
everybody at the site, so it does not average out. The rule that withholds a least-squares estimate left it out, and
logistic fits had no such rule.

**Fix.** The sums of dosages use Kahan's summation. What remains is beyond float64, so one rule for both families
([`rounding.rs`](../../crates/regression/src/batch/rounding.rs)) now gives such a row `NO_CONVERGENCE`. It takes
the residuals of the people without a dosage at their largest, unless the sites' own intercepts absorb the fill. The
rule is an estimate with a margin, and not a proof.

The first large run of `bench/rounding.py` then found faint dosages with an SE over 5e7 off by up to 7.2e-6. We take the
cause to be that the non-carriers' equal terms are all rounded the same way when they are added. Those sums are
[now compensated](large-units-lose-estimates.md).

**Cost.** More rows with a huge SE have no estimate, and [some of those would have been right](cautious-no-convergence.md).
With site intercepts a doubtful row takes one more round, which [reveals a count of sites](../../docs/protocol.md).

**Test.** The three tests in `tests/e2e/test_uncounted_rounding.py` whose names say "right or absent".
`a_quantitative_trait_in_any_units` used to accept estimates with an SE over 1e7 to within 1e-3. It now also accepts that a few such rows have none.

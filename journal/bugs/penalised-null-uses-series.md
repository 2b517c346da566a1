# The series can lead Firth's null model to another maximum

**Status.** Fixed.

**Found by.** The accuracy benchmark of 0.2.0. The general fix comes from the [unreleased
work](../../experiments/unreleased-work/README.md) that followed 0.2.0.

**How it showed.** One of 5,689 Firth rows of hostile cohorts had a statistic of 0 instead of 0.592. Release
0.2.0 corrected that row by fitting the null model again whenever it ended above its alternative. A lower
maximum would have given too large a p-value unnoticed, though nobody has seen that happen.

**Cause.** The penalised null model can have several maxima, and steps that use the Taylor series for
non-carriers can lead to another one than exact steps do.

**Fix.** That model never uses the series, and the special case is gone. Exact climbs [can still
differ](firth-other-maximum.md).

**Cost.** On the unreleased code, the Newton-Raphson kernels took 30 and 33 s without the series, against 31 and
32 s with it, for 256 variants of 620,000 people under `--firth all`. It was not timed on this code, and scans
of only very rare variants may lose more.

**Test.** The workers of `crates/kernels/tests/pooled` reject a step of a null model that uses the series, which
fails `one_case_in_five_hundred` without the fix. That shows the mechanism and not a wrong row.
`test_a_penalised_null_model_with_two_maxima` keeps the row that was wrong.

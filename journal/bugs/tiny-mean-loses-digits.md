# A tiny mean dosage lost digits, and moved huge estimates

**Status.** Fixed.

**Found by.** A comparison with fits in 50 digits, made for [the rows without an estimate](cautious-no-convergence.md).

**How it showed.** With `min_carriers = 0`, 5,000 people and a trait with a standard deviation of 13,000, a few people had a dosage of 0.0001 and one site lacked the variant. Such rows were `OK`, and one in the test was off by 3e-4.

**Cause.** Each site rounds its sum of dosages to a fixed unit, which follows from the number of people. A tiny mean therefore had far fewer digits than float64, but the rule on a row's accuracy allowed only for float64's rounding.

**Fix.** Dosages that are stored as codes now get an exact mean in least squares. For all others, the rule allows for that unit.

**Cost.** Such rows of floats are `NO_CONVERGENCE`.

**Test.** `test_a_tiny_mean_that_fills_dosages_gives_no_wrong_row` in `tests/e2e/test_uncounted_rounding.py`.

The first fix added the sums' error to allowances that count a rounding several times, which cost two sound rows of `nearly_collinear_site_covariates_keep_their_span` their estimates. It is a bound, and is now counted once.

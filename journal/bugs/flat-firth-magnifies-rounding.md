# A flat penalised likelihood magnified the rounding in Firth's fit

**Status.** Fixed.

**Found by.** `bench/rounding.py --cohorts 4 --seed 12393532`.

**How it showed.** In a scan with 18 cases, site intercepts and `--condition`, a close proxy with an `SE` of 14,080 was
`OK` and off by 1.6e-6. Release 0.2.0 gives the same row.

**Cause.** The rule that withholds an estimate took the curvature of Firth's objective to be the information. Here it
was 0.047 of that in one direction, which magnifies the rounding of the residualised genotype up to 21 times.

**Fix.** A fit with an `SE` above 100 [follows its climb](../firth.md#following-the-climb). The rate at which the climb
slows near its end is the objective's least curvature, and the last steps measure it too. The rule divides its
estimates of the rounding by the least value seen. It is still an estimate, and not a bound.

**Cost.** Some more `FIRTH` rows with an `SE` in the thousands have no estimate, this one among them. Of that run's 103,600 rows,
4,070 have none, where 4,054 had none before. The worst error fell to 4e-7.

**Test.** `test_an_estimate_is_right_or_absent_where_the_objective_is_flat` in `tests/e2e/test_firth.py`.

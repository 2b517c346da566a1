# A flat penalised likelihood magnifies the rounding in Firth's fit

**Status.** Open.

**Found by.** `bench/rounding.py --cohorts 4 --seed 12393532`.

**How it showed.** In a scan with 18 cases, site intercepts and `--condition`, a close proxy with an `SE` of 14,080 was
`OK` and off by 1.6e-6. Release 0.2.0 gives the same row.

**Cause.** The rule that withholds an estimate takes the curvature of Firth's objective to be the information. Here it
was 0.047 of that in one direction, which magnifies the rounding of the residualised genotype up to 21 times.

**Fix.** None yet. The fit would have to estimate the curvature at its end. No fixed margin is enough, because the
curvature can be as small as one likes.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_rounding.py::test_firths_fit_is_right_or_absent_where_its_objective_is_flat`, which
is expected to fail.

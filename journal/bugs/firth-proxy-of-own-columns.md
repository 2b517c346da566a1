# Firth's fit of a faint proxy of the sites' own columns was off by up to 1.4e-5

**Status.** Fixed.

**Found by.** A review of Newton-Raphson's allowance for rounding, after [that of least squares](../review-of-recipes.md) had proved too small.

**How it showed.** We drew cohorts of 300 people, whose variants differ by about 1e-5 from a covariate, from the difference of two, or from a constant at each site.
Of 30,720 rows, 276 were `OK` but off by over 1e-6. All were by Firth's fit, with site intercepts and an `SE` above 32,000.

**Cause.** The allowance counted only the shared covariates' terms among those that cancel to leave the variant's residual. The error reached 30 times the allowance with site covariates,
and 17 times with site intercepts alone. Without either it reached 0.7 times.

**Fix.** The own columns' terms are one site's numbers, and must not decide a status. So the dosages' pooled spread and mean stand for them, as in least squares.
The largest error was 3.5 roundings of the spread, and the allowance is seven. Other seeds, some with dosages on a grid, gave 57,600 rows of 300 people and 4,320 of 3,000.
None was wrong, and the worst error was 2.4e-7.

**Cost.** More such rows are `NO_CONVERGENCE`: 46% in those cohorts of 300. The least `SE` among them was 3,300, and the median 40,000.
Proxies of shared covariates have the wider margin too, so `variants_on_both_sides_of_collinear` no longer asks for a Firth row with an `SE` of 15,000.

**Test.** `a_firth_fit_of_a_faint_proxy_of_own_columns_is_right_or_absent` in `crates/kernels/tests/exactness`, and the kind `faint proxies by Firth` there.

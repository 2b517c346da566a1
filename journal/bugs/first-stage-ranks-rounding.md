# `--rint-residuals` ranks rounding errors, and drops a covariate at one site

**Status.** Fixed.

**Found by.** An outside test of the core.

**How it showed.** Rows were off by up to 0.09 when most residuals were zero, and by 3e-3 with powers of a year of birth at a site of narrow ages.

**Cause.** The tolerance for ties came from the median residual, which was itself rounding error. The first stage applied the pooled bound on collinearity to one site.

**Fix.** The tolerance also follows the trait's median size. A covariate is dropped only if rounding explains what is left of it, after a second pass. That includes 1e-13 of its variation, since a first fix fitted the errors of fractions that were kept in single precision.

**Test.** `residuals_of_zero_are_tied_if_they_are_most` and `powers_of_a_year_give_the_same_ranks_from_any_origin` in `crates/phenotypes`.

# The first visit did not count float32's error in terms that cancel

**Status.** Fixed.

**Found by.** A review of the first visit's bound.

**How it showed.** With site intercepts and a year of birth that had three values at each site, and was 100 years apart
between the sites, large effects on quantitative traits that ran together were off by up to 1.4e-6.

**Cause.** The residualised genotype is formed in float32. The covariate's term and the site's intercept were large and
cancelled, and everybody born in one year got the same error. The bound took that error to average out. It also counted
only one of a dosage's two roundings.

**Fix.** The bound grows with the weighted length of each covariate's term at the site, and counts both roundings of a
dosage. A row that fails it goes to the later stages.

**Cost.** More rows with large effects need a second visit. That was not measured.

**Test.** `test_large_effects_with_a_covariate_that_varies_mostly_between_the_sites` in
`tests/e2e/test_uncounted_rounding.py`.

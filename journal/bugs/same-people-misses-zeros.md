# `--same-people` misses zeros under a logarithm

**Status.** Open.

**Found by.** An outside test of studies.

**How it showed.** With a few zeros in each of three assays, the scans of their logarithms had different people, and all were held. A study of 2,500 traits was refused, with advice to use fewer covariates.

**Cause.** `keep_same_people` requires each trait's column, and not its expression.

**Fix.** None has been tried in the program. It should require the expression.

## Known issue: Smaller broken promises, rank 12

**`--same-people` does not give the same people if a trait is a logarithm and some have a zero,** so the scans are held.

**Meanwhile.** Recode the zeros as `NA`.

**Shown by.** `test_the_same_people_have_the_logarithm_of_every_trait`

# Whose residuals does `--rint-residuals` rank?

**Problem.** Consortia scan the inverse-normal ranks of a trait's residuals, and each site had to add such a column for every model and stratum.

**Decision.** Each site regresses the trait on all covariates over its own analysed people, and ranks the residuals, as a cohort of a meta-analysis does. The result
replaces the outcome where the columns are built, so the disclosure checks, pins and withdrawals see it as they see `rint(y)`. The scan keeps the covariates,
since ranking brings a dependence on them back (Sofer et al. 2019).

| option | why not |
|---|---|
| residuals of the pooled null fit | its exact sums would precede admission, and a site's column would change with the set of sites |
| pooled ranks | they need the sites' quantiles |
| the shared dummies in the first stage | their order depends on other sites' levels, which changes the last bits and so the pin. Each site uses its own labels |
| a dummy for every level | the cost grows with the square of the levels. The largest factor is absorbed by centring |
| allow `--offsets` | REGENIE's predictions have the scale of the trait or of its ranks, and neither is that of the scanned column |

A site whose covariates explain its trait gives everybody zero, as a constant trait does under `rint`. Otherwise it would rank rounding errors.

**Cost.** One run each on a busy machine, for a whole scan of 64 variants with 400,000 people at five sites and 12 covariates. The gateways together took 2.6 CPU seconds
for a plain trait, 2.6 for a formula, 2.7 for `rint` and 3.1 for the ranks of residuals.

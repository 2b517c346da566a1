# A sound ranked trait is outvoted where it falls with age

**Status.** Open.

**Found by.** An outside test of [the polls on trends](../comparing-columns.md#polls).

**How it showed.** A simulated LDL rose with age up to 62 and then fell. One site's people were 60 to 80 and the others' 35 to 65. The scan of `ldl` was admitted, but `rint(ldl)` and `--rint-residuals` stopped, which they did not before those polls.

**Cause.** A ranked trait has no profile, so it always counts as reversible, and age was its only anchor with a clear trend.

**Why it stays.** Exempting positive values would let a questionnaire's reversed score pass, and that gives wrong rows where this gives none.

## Known issue: Smaller broken promises, rank 45

**A ranked trait stops its scan if it truly falls with age at one site and rises at the others,** as lipids can in an old cohort, unless other measurements back that site.

**Meanwhile.** That site runs `cofit phenotypes confirm`, once for each such trait.

**Shown by.** `test_a_ranked_trait_may_fall_with_age_in_an_old_cohort`

# A site's times and offsets are not compared with the others'

**Status.** Fixed.

**Found by.** An outside test of the models.

**How it showed.** One site gave calendar years under `--time`, where the others gave lengths of follow-up, and all 150 rows were wrong. One site's offsets with the wrong sign gave the null variants a mean chi-square of 1.11. Neither had a notice.

**Cause.** The comparison of columns covers only the trait, the shared covariates and the filters' columns.

**Fix.** The sites are [polled](../comparing-columns.md#polls) on where their times begin, which does not depend on the unit. Each site also checks by itself that its trait does not fall as its offsets rise.

Dates that are counted in days cannot be told from ages in days, so those pass beside each other. So do ages beside lengths of follow-up under `--entry`, as a birth cohort does beside adults.

**Cost.** A Cox scan's admission takes one more round. Offsets get a few more passes, which were not timed.

**Test.** `tests/e2e/test_misread_columns.py`, and `only_sizeable_offsets_that_fall_with_the_trait_oppose_it` in `crates/phenotypes`.

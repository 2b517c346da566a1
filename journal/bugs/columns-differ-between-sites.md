# One site's column has another unit, origin or coding

**Status.** Open for a reversed column that has no trend within its scan. Otherwise fixed.

**Found by.** Recreating errors that users of other tools had reported in public.

**How it showed.** All 300 rows were wrong in each of 12 forms, such as age in months, levels from 1, or 0 for a missing BMI. Ten forms got no notice, and two got one after the rows.

**Cause.** Each file is sound in itself. The sites compared only the trait and sex, and only once the scan had all its rows.

**Fix.** They [compare the columns](../comparing-columns.md) before the admission. A balanced trait whose cases and controls are exchanged still passes unless [its trend](../comparing-columns.md#trends) with one of the scan's columns shows it. Seeking trends among all of the sites' shared columns is untried.

**Cost.** An unusual cohort confirms its columns once.

**Test.** `tests/e2e/test_differing_columns.py`.

## Known issue: Wrong answers, rank 16

**One site's balanced trait, standardised trait or yes-or-no covariate can be reversed, which makes every row wrong.** It passes if it has no clear trend with the scan's other columns, as in a scan without covariates.

**Meanwhile.** Adjust for age and sex, and run a `--dry-run` with a covariate that is known to go with the trait.

**Shown by.** `test_a_balanced_trait_that_one_site_has_reversed_is_not_scanned`

# One site's column has another unit, origin or coding

**Status.** Fixed.

**Found by.** Recreating errors that users of other tools had reported in public.

**How it showed.** All 300 rows were wrong in each of 12 forms, such as age in months, levels from 1, or 0 for a missing BMI. Ten forms got no notice, and two got one after the rows.

**Cause.** Each file is sound in itself. The sites compared only the trait and sex, and only once the scan had all its rows.

**Fix.** They [compare the columns](../comparing-columns.md) before the admission. A column that would look the same if it were reversed is judged by [its trends](../comparing-columns.md#trends), with the scan's columns or else [with others](../comparing-columns.md#polls).
One that goes with nothing is byte for byte a sound column of other data, and is a [stated limit](../../docs/limits.md).

**Cost.** An unusual cohort confirms its columns once. A scan with such a column takes one more round, and reads up to 24 more columns.

**Test.** `tests/e2e/test_differing_columns.py` and `tests/e2e/test_misread_columns.py`.

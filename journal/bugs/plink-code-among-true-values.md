# PLINK's -9 is read as a value where it could be one

**Status.** Fixed.

**Found by.** An outside test of the sites' files.

**How it showed.** `plink1.9 --write-covar` wrote -9 for the missing 5% of a change in blood pressure. All 500 rows were off, by up to 0.022.

**Cause.** A code needed a declaration only if it was a usual one and stood out.

**Fix.** PLINK writes no other missing value, so -9 needs a declaration in any column without a missing cell, whatever its bounds. The error now names the covariate file if the value is there.

A -9 among true values still passes if a later step has added `NA` to its column. Asking about every -9 would stop most columns of whole-number changes.

A wider rule was tried and undone. It asked about any value that five people have at three standard deviations beyond the rest. That refused a sound dose, which is 0 for most people and from 1 to 2 for the others. Ten existing tests failed under it, so the limit on unusual codes stays.

**Cost.** A complete column with a true -9 needs one line in `recode.txt`.

**Test.** `minus_nine_needs_a_declaration_where_nothing_else_is_missing` in `crates/phenotypes/tests/readings.rs`.

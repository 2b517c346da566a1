# PLINK's -9 is read as a value where it could be one

**Status.** Fixed, where the code leaves a trace.

**Found by.** An outside test of the sites' files.

**How it showed.** `plink1.9 --write-covar` wrote -9 for the missing 5% of a change in blood pressure. All 500 rows were off, by up to 0.022.

**Cause.** A code needed a declaration only if it was a usual one and stood out.

**Fix.** PLINK writes no other missing value, so -9 needs a declaration in any column without a missing cell, whatever its bounds. The error now names the covariate file if the value is there.

A later step may add `NA` to the column. Asking about every -9 then would stop most columns of whole-number changes. So it is asked about if it is 3.5 standard errors commoner than its four neighbours, where it used to need five times their number.

A far least or greatest value now needs only two people, or one if it is zero. A wider rule was tried and undone: it asked about any value that five people have at three standard deviations beyond the rest, and refused a sound dose, which is 0 for most people and from 1 to 2 for the others.

What remains has the bytes of a sound column, and is a [stated limit](../../docs/limits.md): fewer -9s than chance adds to the true ones, and another number in one person, which is an outlier.

**Cost.** A complete column with a true -9 needs one line in `recode.txt`. So does a true zero, or two people's equal value, far beyond all others.

**Test.** `minus_nine_needs_a_declaration_where_nothing_else_is_missing` in `crates/phenotypes/tests/readings.rs`, and `test_a_code_among_true_values_or_in_two_people_is_not_used`.

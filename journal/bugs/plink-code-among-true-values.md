# PLINK's -9 is read as a value where it could be one

**Status.** Open for a -9 beside `NA`, and for an unusual code in one or two people. Otherwise fixed.

**Found by.** An outside test of the sites' files.

**How it showed.** `plink1.9 --write-covar` wrote -9 for the missing 5% of a change in blood pressure. All 500 rows were off, by up to 0.022.

**Cause.** A code needed a declaration only if it was a usual one and stood out.

**Fix.** PLINK writes no other missing value, so -9 needs a declaration in any column without a missing cell, whatever its bounds. The error now names the covariate file if the value is there.

A -9 among true values still passes if a later step has added `NA` to its column. Asking about every -9 would stop most columns of whole-number changes.

A wider rule was tried and undone. It asked about any value that five people have at three standard deviations beyond the rest. That refused a sound dose, which is 0 for most people and from 1 to 2 for the others. Ten existing tests failed under it, so an unusual code in one or two people still passes. Requiring a range in the dictionary for such a column is untried.

**Cost.** A complete column with a true -9 needs one line in `recode.txt`.

**Test.** `minus_nine_needs_a_declaration_where_nothing_else_is_missing` in `crates/phenotypes/tests/readings.rs`.

## Known issue: Wrong answers, rank 60

**Some codes for missing values are read as values, which makes every row wrong.** They are PLINK's -9 among true values in a column that also has `NA`, and an unusual number that only one or two people have, such as a height of 0.

**Meanwhile.** Declare the codes in `recode.txt`, and give each column a range in [the dictionary](../../docs/preparing-data.md#the-dictionary). Spell its name exactly, since a line for `PC01` is ignored beside one for `PC*`.

**Shown by.** `test_plinks_missing_code_is_doubted_beside_na`, `test_an_unusual_code_in_two_people_is_not_used`

# A separator of thousands is a decimal mark if the file has no fractions

**Status.** Open if all of a column's values exceed a thousand. Otherwise fixed.

**Found by.** An outside test of the input files.

**How it showed.** Grams written as `980` and `3.150` were read as 980 and 3.15, and `BETA` was 0.086 for -0.003.

**Cause.** Only other columns could raise the doubt.

**Fix.** A column is also refused if it has a number such as `3.150` beside two such as `980` and `870`, which no writer of decimals gives. A first fix counted one, and so refused a column with the code 999. One whose values all exceed a thousand still cannot be told from kilograms; the dictionary's range shows that.

**Test.** `a_mark_that_may_separate_thousands_stops_its_column` in `crates/phenotypes`.

**Cost.** Every table gets one more pass over its cells when it is read. That was not timed.

## Known issue: Wrong answers, rank 75

**Grams that are written `3.150` are read as 3.15 if all of them exceed a thousand and all sites write them so.** `BETA` and `SE` are then a thousand times too small.

**Meanwhile.** Write numbers without separators, or give the column a range in the dictionary.

**Shown by.** `test_grams_with_a_separator_are_not_read_as_kilograms`

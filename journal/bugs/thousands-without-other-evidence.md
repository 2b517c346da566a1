# A separator of thousands is a decimal mark if the file has no fractions

**Status.** Open if all of a column's values exceed a thousand. Otherwise fixed.

**Found by.** An outside test of the input files.

**How it showed.** Grams written as `980` and `3.150` were read as 980 and 3.15, and `BETA` was 0.086 for -0.003.

**Cause.** Only other columns could raise the doubt.

**Fix.** A column is also refused if it has a number such as `3.150` beside two such as `980` and `870`, which no writer of decimals gives. A first fix counted one, and so refused a column with the code 999. One whose values all exceed a thousand still cannot be told from kilograms; the dictionary's range shows that.

No reader can fix that case. We wrote 1,000 birth weights with pandas, once as grams with a point between the thousands and once as kilograms with `float_format="%.3f"`, and the two files were equal byte for byte.
That held with weights to the nearest 10 g, so doubting a column whose numbers all end in a zero would refuse the sound file. A name or a unit such as `g` does not settle it either, since 7.250 g of salt is sound. Nor can other sites, if they write the same.

**Test.** `a_mark_that_may_separate_thousands_stops_its_column` in `crates/phenotypes`.

**Cost.** Every table gets one more pass over its cells when it is read. That was not timed.

## Known issue: Wrong answers, rank 75

**Grams that are written `3.150` are read as 3.15 if all of them exceed a thousand and all sites write them so.** `BETA` and `SE` are then a thousand times too small.

**Meanwhile.** Write numbers without separators, or give the column a range in the dictionary.

**Shown by.** `test_grams_with_a_separator_are_not_read_as_kilograms`

# Row names and one empty column shift a table

**Status.** Fixed.

**Found by.** An outside test of the sites' files.

**How it showed.** A site saved a table whose last column was empty with R's `write.table(na="")`, or with pandas and spaces. A scan of `height` read its `bmi`, and gave a `BETA` of 0.132 for 0.230.

**Cause.** The reader tried separators until one gave lines of equal length. Runs of white space hid the empty cell, and the row's name made up for it.

**Fix.** The header alone gives the separator. White space is still the fallback after a header with tabs, as in PLINK. A file is refused if each line has one cell too many and ends in an empty one, or if single spaces and runs of them both fit and give other values.

Taking row names wherever they fit was rejected, since a spare separator at each line's end looks the same, and would shift the table the other way.

**Cost.** Such a file must be saved with `NA`. A file with spaces is split twice.

**Test.** `row_names_beside_an_empty_column_never_shift_the_table` in `crates/phenotypes/tests/readings.rs`.

An outside test of the fix found that a spare separator at the end of every line but the header is now refused, although 0.3.0 read it rightly. That stays, since the text is the same as R's with an empty last column.

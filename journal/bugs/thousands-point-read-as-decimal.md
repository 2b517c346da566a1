# Beside decimal commas, 2.150 is read as 2.15

**Status.** Fixed.

**Found by.** An outside test of the sites' files.

**How it showed.** A German spreadsheet's covariate had a separator of thousands. `BETA` was 0.286 for 0.165.

**Cause.** Each cell chose its own decimal mark. A file with tabs or quoted commas had the same fault.

**Fix.** Only a number such as `1,5` or `0.125` shows that its mark is a decimal one. A column whose marks could all separate thousands stops its scans if the file shows the other mark, or has semicolons and never shows a point.

Refusing every point beside decimal commas was rejected, because it would also stop diagnoses such as `250.1`, which have one reading.

**Cost.** A file with semicolons, or with a comma inside a cell, takes one more pass. A sound column with three fixed decimals and no value below 1 is refused beside a list such as `1,2`.

**Test.** `a_mark_that_may_separate_thousands_stops_its_column` in `crates/phenotypes/tests/readings.rs`.

An outside test of the fix found that `1,118` was still read as 1.118 beside `1,380,245.91`. Numbers with several marks now count as evidence too.

# A declared label such as null is missing

**Status.** Fixed.

**Found by.** An outside test of the sites' files.

**How it showed.** The dictionary and `recode.txt` both declared the level `null`. `N` was 5,150 for 5,760. A dictionary's line for a column named `NA` was refused, and so was a dictionary with commas or semicolons.

**Cause.** Declarations were read as cells are, so their words were missing too.

**Fix.** A declared word is a label. `NA` is the exception, since declarations use it for a missing value, and an organiser may list it among the levels to allow missing ones. A column with `NA` so declared stops, and says how to rename it. The dictionary finds its separator as other tables do.

**Cost.** A dictionary with such levels is part of a scan's copy of the table.

**Test.** `a_declared_label_is_not_missing` and `a_dictionary_may_come_from_a_spreadsheet_and_name_any_column` in `crates/phenotypes/tests/readings.rs`.

# `NA=0` leaves empty cells missing

**Status.** Fixed.

**Found by.** An outside test of the tables.

**How it showed.** With `statin NA=0`, a table with empty cells had 1,702 of 2,000 people analysed, with no notice.

**Cause.** A rule applies to one spelling, since `NA` can also be a true label.

**Fix.** If a rule gives either spelling a number, a column that has the other stops its scans until that has a rule too.

**Test.** `a_number_for_na_must_say_what_empty_cells_are` in `crates/phenotypes`.

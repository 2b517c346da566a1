# A list of answers has a sound column with three decimals refused

**Status.** Fixed.

**Found by.** An outside test of the tables.

**How it showed.** A file had `2.150` in one column, and `1,2` and `1,2,3` in another. The first column was refused, as if its points separated thousands.

**Cause.** Any `1,2` counted as proof that the file has decimal commas.

**Fix.** A column that joins three or more whole numbers by a mark says nothing about that mark in other columns. If no list has more than two answers, the file really has two readings, and the refusal stays.

**Test.** `a_list_of_answers_casts_no_doubt_on_another_column` in `crates/phenotypes`.

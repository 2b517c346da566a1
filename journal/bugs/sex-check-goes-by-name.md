# The check of sex goes by a column's name

**Status.** Open.

**Found by.** An outside test of the analyses.

**How it showed.** An unused column `sex_hormone_use` made a scan accuse all five sound sites. Reversed sex in `p31` got no notice, although `--males` named that column.

**Cause.** `is_sex_column` looks for the word in a column's name.

**Fix.** None yet. The column of `--males` should always be checked, and others only by their whole names.

**Test.** `test_an_unused_column_with_sex_in_its_name_accuses_no_site` is expected to fail.

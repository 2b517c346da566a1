# The check of sex goes by a column's name

**Status.** Fixed.

**Found by.** An outside test of the analyses.

**How it showed.** An unused column `sex_hormone_use` made a scan accuse all five sound sites. Reversed sex in `p31` got no notice, although `--males` named that column.

**Cause.** `is_sex_column` looks for the word in a column's name.

**Fix.** The column of `--males` is always checked. Another is only if its whole name says sex, as `is_male` or `genetic_sex` does. The sites' codings are still compared for any covariate that mentions sex; a first fix had lost that for `sex_f31_0_0`.

**Test.** `tests/e2e/test_sound_sites.py`.

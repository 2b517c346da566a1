# Sound columns are outvoted

**Status.** Fixed.

**Found by.** An outside test of the sites' files.

**How it showed.** `--cat-covar batch` failed for "another unit" where one site had 16 batches and the others three. A site that had only some of the ancestries failed for "other codes".
Among cohorts of mostly one sex, the flag `sex_aneuploidy` was said to code the sexes the other way round. Confirming those columns also waived the site's wrong ones.

**Cause.** The comparison does not know that a column is used as levels, and takes any column whose name has the word `sex` for one of sexes. `phenotypes confirm` takes no column.

**Fix.** Levels have no scale, and a site may have its own ancestries and batches. A column that only mentions sex is judged as one of sexes if its labels part them at half of the sites that use several.
`phenotypes confirm --column` confirms one column, and the failure names that option. Without it the command confirms all, as in 0.5.0.

**Cost.** None.

**Test.** `tests/e2e/test_sound_columns.py`, `test_a_confirmation_of_one_column_waives_no_other`, and `a_site_may_lack_levels_and_have_others` in `crates/qc`.

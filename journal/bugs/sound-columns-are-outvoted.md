# Sound columns are outvoted

**Status.** Open.

**Found by.** An outside test of the sites' files.

**How it showed.** `--cat-covar batch` failed for "another unit" where one site had 16 batches and the others three. A site that had only some of the ancestries failed for "other codes".
Among cohorts of mostly one sex, the flag `sex_aneuploidy` was said to code the sexes the other way round. Confirming those columns also waived the site's wrong ones.

**Cause.** The comparison does not know that a column is used as levels, and takes any column whose name has the word `sex` for one of sexes. `phenotypes confirm` takes no column.

**Fix.** None has been tried in the program. Levels should have no scale, and a column should count as sexes only if its labels part them. A confirmation should name its column.

## Known issue: Smaller broken promises, rank 1

**Sound scans fail as if one site's column were wrong:** with numbered batches, with ancestries that a site lacks, or with a flag such as `sex_aneuploidy`. `phenotypes confirm` then waives all of that site's outvoted columns, including wrong ones.

**Meanwhile.** Correct the site's wrong columns first, and then confirm.

**Shown by.** `test_a_sound_column_is_not_outvoted`

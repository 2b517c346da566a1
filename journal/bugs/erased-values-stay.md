# Values that a site had erased stayed in its history

**Status.** Fixed.

**Found by.** An outside test of [the fix for rebuilds](rebuild-forgets-people.md), which caused it. No release had it.

**How it showed.** A site deleted or blanked a scanned column. After three rebuilds, its values were still in `history_dir`.

**Cause.** A rebuild kept every column that it could not recompute.

**Fix.** It keeps who was analysed. Any other such column is kept only while the files have the same values under its name.

**Cost.** A recoded or ranked trait whose scan has lost a covariate, and a conditioning variant of an earlier list, keep only their digests. After a withdrawal, a repeat of one needs an approval.

**Test.** `a_rebuild_erases_the_values_that_a_site_has_taken_out_of_its_files` in `crates/disclosure`.

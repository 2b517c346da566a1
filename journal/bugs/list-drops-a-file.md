# The variant list dropped a whole file's variants

**Status.** Fixed.

**Found by.** An outside test of the clients, during this release.

**How it showed.** With X in three files, for the pseudoautosomal regions, females and males, the list lacked all 60 variants of
the first, and nothing said so.

**Cause.** One site's files were merged like several sites' lists, where one that shares no position with the majority is taken to
be on another build.

**Fix.** Such a file is kept if most of its people are in the majority's files too. Outside tests broke two earlier rules: keeping
every file hid a batch on another build, and requiring all of its people dropped the file for one person of unknown sex.

**Cost.** A second copy of the same people on another build adds its positions to the site's list.

**Test.** `a_sites_file_that_shares_no_position_with_its_others_is_listed` in `crates/genotypes/tests/genotypes/lists.rs`.

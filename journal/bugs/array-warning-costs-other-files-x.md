# A warning in one file's header costs the other files their X

**Status.** Fixed.

**Found by.** An outside test of the fixes to input files.

**How it showed.** A file that `cofit impute` wrote from an array with halved males made the import leave out X of a
separate, sound file.

**Cause.** The warning was treated like the import's own finding, which cannot tell which files are affected.

**Fix.** Only the file with that header loses X. The others are surveyed as usual.

**Cost.** None.

**Test.** `a_file_that_an_earlier_release_imputed_gets_a_warning` in `crates/genotypes/tests/genotypes/coverage.rs`.

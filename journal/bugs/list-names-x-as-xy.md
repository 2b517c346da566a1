# One site's file of XY renamed all of X

**Status.** Fixed.

**Found by.** An outside test of the clients, during this release.

**How it showed.** With one site's pseudoautosomal variants in a file of their own, all 200 other variants of X were exported with
`CHROM` XY.

**Cause.** A run of XY was taken to cover everything from its first position to its last.

**Fix.** A run is split into the two regions.

**Cost.** None.

**Test.** `a_list_of_both_pseudoautosomal_regions_does_not_rename_the_rest_of_x` in `crates/genotypes/tests/genotypes/lists.rs`.

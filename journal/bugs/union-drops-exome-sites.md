# The union drops the variants of sites with another platform

**Status.** Fixed.

**Found by.** An outside test of the sites' files.

**How it showed.** Four sites had an array and three had exomes. The union had 600 of 1,000 variants, and gave no warning.

**Cause.** A list that shared few positions with the majority was taken to be on another build.

**Fix.** It is kept if ten or more of its variants, on all such chromosomes together, are the majority's, and almost none clash. The command names every list and chromosome that it still leaves out.

**Test.** `a_union_keeps_another_platform_and_names_another_build` in `crates/genotypes/tests/genotypes/lists.rs`.

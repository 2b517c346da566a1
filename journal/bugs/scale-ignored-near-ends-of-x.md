# A declared scale is ignored near the ends of X

**Status.** Fixed.

**Found by.** An outside test of the sites' files.

**How it showed.** A site wrote male carriers as `1|0:1`, and declared `haploid_ds = "0-1"`. Under a list that was not anchored, all 30 rows near 155 Mb were wrong, by up to 0.021.

**Cause.** A man's diploid call counted as proof of a pseudoautosomal region, although this file had such calls everywhere.

**Fix.** It counts only in a file that has haploid calls elsewhere. Otherwise the record is set aside until the list is anchored.

**Test.** `diploid_calls_over_haploid_dosages_are_not_used` in `crates/genotypes/tests/genotypes/haploid_scale.rs`.

# A second ALT gets the first one's dosages in a file without calls

**Status.** Fixed.

**Found by.** An outside test of the sites' files.

**How it showed.** After `bcftools norm -m+` and `-m-` on minimac4's default output, all 25 second ALTs were off, by up to 0.28.

**Cause.** Equal dosages counted as a copy only beside different calls, and that output has none.

**Fix.** Without calls, two SNPs of other alleles with equal dosages, some above 0.5, fail the test `calls`. Two such indels are only set aside, since a panel can have both on one haplotype.

**Test.** `copied_dosages_without_calls_are_not_used` in `crates/genotypes/tests/genotypes/stale_dosages.rs`.

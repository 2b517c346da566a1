# The upgrade confirms flipped A/T SNPs, and declines sound stores

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** A store of 0.3.0 with SNPs that `bcftools +fixref` had left flipped was confirmed, and `BETA` was 0.232 for 0.528. A sound BED without declarations was declined.

**Cause.** Every earlier store was compared as if `strand = "forward"` had been declared, which only releases before 0.3.0 implied.

**Fix.** That is implied only for a store without a recorded source.

**Test.** `the_forward_strand_is_implied_only_for_a_store_without_a_source` in `crates/site`.

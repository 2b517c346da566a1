# A lost stretch of a sequenced batch becomes REF

**Status.** Fixed.

**Found by.** An outside test of the gene tests and their inputs.

**How it showed.** One block of a batch of cases was not copied. The notice said that they had no dosages there, but 90 of its 100 null variants were hits.

**Cause.** The fill asked only whether the file had some record of the chromosome.

**Fix.** A batch is missing at each variant that it must carry and lacks, and in each stretch that chance does not explain. [The design](../absent-variants.md) has the rule.

**Cost.** A variant that one batch truly lacks while another predicts 20 carriers is missing in the first. Rare records at the ends of a stretch are left out.

**Test.** `a_lost_stretch_is_missing_up_to_the_next_common_variants` and `a_batch_is_missing_at_a_variant_that_it_must_carry` in `crates/genotypes`.

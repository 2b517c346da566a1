# A genome of another ancestry showed its single carriers

**Status.** Fixed. No release had it.

**Found by.** An outside test of the rule for absent variants.

**How it showed.** A site was in `N_CALLED` at all 102 variants of 1 to 2% that had one carrier there, and at none of the 203 that had none. If it lacked 85% of the list, its import failed.

**Cause.** Any frequency in the list that predicted 20 alleles made an absent variant missing, while a record with one carrier was kept.

**Fix.** Only a frequency of 5% predicts anything. The same method now decides that an absent variant is missing and that a rare record is left out.

**Cost.** A site loses the few carriers that it has of a variant which the list calls common. A sequenced file's records of common variants are read twice, which was not timed.

**Test.** `a_genome_of_another_ancestry_is_homozygous_at_variants_of_low_frequency` and `a_batch_is_missing_at_a_common_variant_whether_it_has_no_carrier_or_few` in `crates/genotypes`.

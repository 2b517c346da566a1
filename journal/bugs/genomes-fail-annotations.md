# A small batch of genomes failed the test `annotations`

**Status.** Fixed. No release had it.

**Found by.** An outside test of the rule for absent variants.

**How it showed.** 200 genomes beside 1,800 exomes of one population were stopped, although the annotations were complete.

**Cause.** The small batch was expected to have the large one's own variants in proportion to its people, but it can have little more than the singletons. Its introns passed for the variants that the annotations had missed.

**Fix.** Where two batches have different targets, each of the larger one's variants counts with the ratio of their sizes to the power of its carriers.

**Cost.** The test reads up to 200 records for each such batch.

**Test.** `a_small_batch_of_genomes_beside_exomes_needs_few_variants_of_its_own` in `crates/genotypes`.

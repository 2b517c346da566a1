# Linked variants that are reversed together vouch for each other

**Status.** Open for a whole block of common variants, and fixed for other runs.

**Found by.** An attack on [the vote on alleles](../reversed-alleles.md), with five sites of 300 people. Runs of 2 and 3 reversed neighbours were caught, but none of the 85 variants in runs of 5 to 40.
Nor was a block of 12 with a frequency of 0.92 against 0.08, where `BETA` was 0.033 for 0.451.

**Cause.** Two reversed variants keep the sign of their correlation, and the site takes each such pair as evidence that both are sound. The benchmark reversed variants independently, and so did not show it.

**Fix.** A site now [weighs all the ways in which a stretch could be reversed](../reversed-alleles.md#a-hidden-markov-model-for-runs), which catches both cases above, and runs at a distant ancestry.
A whole block of common variants has no sound neighbour to contradict it, and selection could explain its frequency. When its variants counted as separate observations, a sound African site lost 0.15 to 0.33%.

## Known issue: Wrong answers, rank 10

**A whole block of common variants that one site has reversed can pass the vote on alleles,** if it is linked to nothing else. Its rows are then wrong with the status `OK`.

**Meanwhile.** Compare each site's frequencies with a reference panel of its ancestry before the import, and heed a scan's notice on frequencies.

**Shown by.** `test_a_whole_block_of_common_variants_that_is_reversed_is_set_aside`

# Linked variants that are reversed together vouch for each other

**Status.** Open, but fixed for most runs at a site of a like ancestry.

**Found by.** An attack on [the vote on alleles](../reversed-alleles.md), with five sites of 300 people. Runs of 2 and 3 reversed neighbours were caught, but none of the 85 variants in runs of 5 to 40.
Nor was a block of 12 with a frequency of 0.92 against 0.08, where `BETA` was 0.033 for 0.451.

**Cause.** Two reversed variants keep the sign of their correlation, and the site takes each such pair as evidence that both are sound. The benchmark reversed variants independently, and so did not show it.

**Fix.** A site now [judges such a run as one](../reversed-alleles.md#variants-that-are-reversed-together), which catches both cases above. Two cases remain.
A whole block of common variants has no sound neighbour to contradict it, and ancestry could explain its frequency. At a distant ancestry, sound runs look plainly reversed too often for the new rule to apply.

## Known issue: Wrong answers, rank 10

**Linked variants that one site has reversed together can pass the vote on alleles,** and their rows are then wrong with the status `OK`. It misses a half or more of them at a site of a distant ancestry. Elsewhere it misses up to a tenth, such as a whole block of common variants that is linked to nothing else.

**Meanwhile.** Compare each site's frequencies with a reference panel of its ancestry before the import, and heed a scan's notice on frequencies.

**Shown by.** `test_a_whole_block_of_common_variants_that_is_reversed_is_set_aside`

# Linked variants that are reversed together vouch for each other

**Status.** Open.

**Found by.** An attack on [the vote on alleles](../reversed-alleles.md), with five sites of 300 people. Runs of 2 and 3 reversed neighbours were caught, but none of the 85 variants in runs of 5 to 40.
Nor was a block of 12 with a frequency of 0.92 against 0.08, where `BETA` was 0.033 for 0.451.

**Cause.** Two reversed variants keep the sign of their correlation, and the site takes each such pair as evidence that both are sound. The benchmark reversed variants independently, and so did not show it.

**Fix.** None yet.

## Known issue: Wrong answers, rank 10

**Linked variants that one site has reversed together can pass the vote on alleles,** and their rows are then wrong with the status `OK`.

**Meanwhile.** Compare each site's frequencies with a reference panel of its ancestry before the import, and heed a scan's notice on frequencies.

**Shown by.** `test_a_whole_block_of_common_variants_that_is_reversed_is_set_aside`

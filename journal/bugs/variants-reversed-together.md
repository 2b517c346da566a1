# Linked variants that are reversed together vouch for each other

**Status.** Fixed.

**Found by.** An attack on [the vote on alleles](../reversed-alleles.md), with five sites of 300 people. Runs of 2 and 3 reversed neighbours were caught, but none of the 85 variants in runs of 5 to 40.
Nor was a block of 12 with a frequency of 0.92 against 0.08, where `BETA` was 0.033 for 0.451.

**Cause.** Two reversed variants keep the sign of their correlation, and the site takes each such pair as evidence that both are sound. The benchmark reversed variants independently, and so did not show it.

**A first fix.** A site now [weighs all the ways in which a stretch could be reversed](../reversed-alleles.md#a-hidden-markov-model-for-runs), which catches both cases above, and runs at a distant ancestry.
A whole block of common variants has no sound neighbour to contradict it, and selection could explain its frequency. When its variants counted as separate observations, a sound African site lost 0.15 to 0.33%.

**Fix.** The site now [learns what its frequencies are worth](../learning-the-vote.md). Evidence that its own drift cannot explain counts in full for each variant, so a whole block at 0.25 against 0.75 is caught at a site of the others' ancestry. At a distant one, such a block looks like a haplotype that has drifted, which [stays open](distant-array-keeps-reversals.md).

**Test.** `test_a_whole_block_that_is_reversed_is_set_aside` in `tests/e2e/test_reversed_alleles.py`.

# New weights under a score's name inherit its approval

**Status.** Open.

**Found by.** A test of the privacy guards by somebody who did not write them, after [the sets of people](../sets-of-people.md) were introduced.

**How it showed.** A fit with an outlier on the score `PGS` was approved. The sites then registered the weights of one variant as `PGS`. The same fit ran unheld, and put the outlier's genotype of 2 at 1.80.

**Cause.** `TestedScores::beyond` in [`tested_variants.rs`](../../crates/disclosure/src/checks/tested_variants.rs) compares a score's name with the columns of the approved scan.

**What a fix needs.** The history must record the digest of each score's weights, which changes a stored format. That has not been tried.

## Known issue: One person's data, rank 87

**The approval of a fit on a score also covers other weights that the sites later register under that name.** The new fit can give an outlier's genotype.

**Meanwhile.** Give new weights a new name.

**Shown by.** `test_new_weights_do_not_inherit_the_approval_of_a_score`

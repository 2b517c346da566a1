# The approval of a level in one fit covers any trait

**Status.** Open for traits, and fixed for scores.

**Found by.** A test of the privacy guards by somebody who did not write them, after [the sets of people](../sets-of-people.md) were introduced.

**How it showed.** One person under 45 took a statin, and a fit of LDL on `statin` from age 45 was approved. The fits of another diagnosis, in everybody and from age 45, then ran unheld. So did those of a polygenic score, which gave that person's score as 6.723 for 6.716.

**Cause.** [`levels.rs`](../../crates/disclosure/src/checks/levels.rs) skips a use of a covariate that repeats an earlier one. It asked only about the people and the variants.

**Fix for scores.** A use is a repeat only if the earlier scan had the same scores or all autosomes. Any other is compared again, which holds it only if a level differs in a few people. `test_the_approval_of_a_level_covers_no_further_score` tests that.

**What a fix for traits needs.** A use that passed only by approval must be repeated only by the same trait. That has not been tried, since each trait of a PheWAS would then be held.

## Known issue: One person's data, rank 45

**Once a difference of a few people in a covariate's level is approved, fits of any other trait in the same two sets of people run unheld.** They give those people's values of that trait.

**Meanwhile.** Approve such a hold only if those people's other traits may be shown too. Otherwise merge the level, or use the same people.

**Shown by.** `test_the_approval_of_a_level_covers_no_other_trait`

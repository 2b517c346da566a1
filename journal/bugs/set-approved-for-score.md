# A set of people that was approved in a score's fit counted as having no variants

**Status.** Fixed.

**Found by.** A test of the privacy guards by somebody who did not write them, after [the sets of people](../sets-of-people.md) were introduced.

**How it showed.** A fit without genotypes ran. A fit on a score in the same people less three was approved. The first people's fit on that score then ran unheld, so two fits on a score differed in three people although the approver had seen only one.

**Cause.** An approval records its rows and conditioning variants, and none of a score's. So no later scan overlapped with it.

**Fix.** In an overlap, an approved scan that had any registered score counts as having tested every variant. `approved_variants` in [`coverage.rs`](../../crates/disclosure/src/checks/coverage.rs) decides that for sets of people and for consents. A score that the charter no longer lists is not recognised.

**Cost.** Only a history with such an approval is affected. A repeat with further variants is then compared again, and is held only if it is close to another set.

**Test.** `test_a_set_that_was_approved_with_a_score_keeps_its_twin_from_those_variants`.

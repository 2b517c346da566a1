# A score's fit gave rows that are withheld as `few_people`

**Status.** Fixed.

**Found by.** A test of the privacy guards by somebody who did not write them, after [the sets of people](../sets-of-people.md) were introduced.

**How it showed.** 400 of 10,000 people had a second file, and one of them had a mistyped weight. Eight scores each had one variant of that file. Their fits, less the published rows, gave all eight of that person's withheld genotypes.

**Cause.** The rule `few_people` had been added to the batches and to the conditioning variants, but not to the count of a score's withheld variants.

**Fix.** [`score_variants.rs`](../../crates/site/src/gateway/jobs/plan/score_variants.rs) applies it to the fit's columns other than the score. As for a conditioning variant, the residuals are not tallied, since the null fit comes later. The three places still list the rules separately.

**Cost.** The plan of a fit on a score tallies its columns once for each pattern of missing calls, and takes one more round for each step, or up to six if some site fails by itself. That was not timed. A score is refused if this rule brings its withheld variants to between one and nine.

**Test.** `test_a_score_cannot_give_a_row_that_rests_on_few_people`.

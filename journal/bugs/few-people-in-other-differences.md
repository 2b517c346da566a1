# Under `standard`, some differences of scans still isolate a few people

**Status.** Open.

**Found by.** Attacking [the fix for strata](strata-leave-one-person.md) on paper.

**How it showed.** Two versions of a trait or covariate that differ in one person at each of three sites both pass, and
give those people's summed genotypes. An analyst can make such versions with ranks, although [only in coarse
steps](../review-of-formulas-and-ranks.md#a-leak-through-ranks).

**Cause.** The distance check of `standard` covers who is analysed, and no other column. It also misses a combination of
several sets that has fractional coefficients, has a term with people outside the new scan's sites, or that no site can
single out because it has fewer people than the history has sets.

**Fix.** Each new trait is compared with the stored values of every earlier one. Two are versions if a site finds over 90% of one's values in the other, zeros aside, or all but a few people the same.
Their difference must then be of ten people, and pass the share check. That includes the cases whom a filter or a covariate leaves out, and [ranks on nearly equal covariates](../review-of-formulas-and-ranks.md#a-leak-through-ranks).
A person counts only with a tenth of the site's largest difference, or with half of their own value. Somebody who is left out weighs the site's mean square, since the total of real squares could show their value.
A repeat is exempt only on variants that were scanned before, so an approved look-up releases no others.
Scans whose people differ in a few, with an approval of that distance, are not held again. At first they were, which a fault test of approvals caught.

Combinations of three traits, rescaled traits and covariates with different names remain open, as do the combinations of sets above.

**Cost.** See [the measurements](../unknown-means-held.md).

**Test.** `two_traits_may_not_differ_in_one_person_at_every_site`, `a_filter_does_not_leave_out_only_a_few_cases` and `a_difference_is_weighed_although_every_site_has_a_part_in_it` in `crates/disclosure`,
and `test_ranks_on_nearly_equal_covariates_do_not_differ_in_a_few_people`.

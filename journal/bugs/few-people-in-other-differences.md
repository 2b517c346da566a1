# Under `standard`, some differences of scans still isolate a few people

**Status.** Fixed. What remains is in [the threat model](../../docs/threat-model.md#what-the-rules-miss).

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

Each site also regresses a new trait or covariate on all earlier columns of the same people, and of strata that add up to them. It leaves out the person with the largest residual and fits again, until little is left.
If most people cancel at some site, and one to nine in all have a quarter of the pooled squared residuals, the distance check holds the scan. So it does if one or two sites have nearly all of a trait's. That covers rescaled traits, three or more traits, and covariates under any name.
At first each site judged by its own scale. An outside test found that this held a plain Cox scan with six events at one site, and that a large site's rounding hid a mistyped value.

A difference of under 0.02 standard deviations passed as rounding, since a limit of 0.001 held a scan with many close powers of age. It now counts down to 0.00001, if leaving out a few people makes it a thousand times smaller.
A trait is also regressed on each single trait of other people with which it is closely correlated, and on both sets of people. Those whom it leaves out then hide nobody if they have one value, as controls do.
A site that leaves out under five people measures them from the median. At first it measured from zero, which held 14 of 20 sound scans of a trait with a large mean that lacked 30 people. Now none of them is held.

Two gaps remain, beside the combinations of sets above. A site with under two people for each term can fit anything, so it counts nobody.
And several columns of other people are never terms together. On paper, taking them would hold sound scans: if two filters differ in 40 people, ten traits scanned under both let each site's own coefficients cancel ten of them.
Coefficients that all sites share would avoid that, but opening them can give a person's value.

**Cost.** See [the measurements](../unknown-means-held.md).

**Test.** `two_traits_may_not_differ_in_one_person_at_every_site`, `a_filter_does_not_leave_out_only_a_few_cases` and `a_difference_is_weighed_although_every_site_has_a_part_in_it` in `crates/disclosure`,
and `test_ranks_on_nearly_equal_covariates_do_not_differ_in_a_few_people`. The regression has `crates/disclosure/tests/checks/combinations.rs` and `tests/disclosure/test_combinations.py`.

**Later.** [The subtraction check](../subtraction.md) takes the columns of all people as terms together, and a site that is too small to fit anything still subtracts the others' combinations.
`a_sum_of_two_traits_is_compared_although_it_lacks_people_for_whom_both_are_zero` now passes.

Scans that are made for the purpose can still [hide the difference from that check](copies-hide-the-nearest-column.md).

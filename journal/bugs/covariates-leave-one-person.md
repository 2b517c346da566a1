# Covariates that nearly determine a trait left it to one person

**Status.** Fixed.

**Found by.** An outside test of the disclosure rules.

**How it showed.** LDL had been computed from three other lipids, and one value was mistyped by 1 mmol/L. A scan of it with those three as covariates ran without a hold, and its rows gave that person's
genotype at 300 of 300 variants. If one site rounded more coarsely instead, every row was nearly that site's own.

**Cause.** The outlier and share checks see the trait, but a row is a sum over its residuals. The null fit's own test stopped only at about 99% for a site, and did not look at people.

**Fix.** After a linear null fit, with or without offsets, each site applies those checks' limits to its residuals (`null/concentration.rs`). The scan is refused if somebody has over a quarter of their squares, or a site over 90%.
So that approvals and consents still count, the person's share or the site's odds must also be 1.5 times those in the trait itself. A site that dominates the trait is left to the share check.

A logistic scan also ran although a covariate gave the diagnosis of all but three people. So the limit for a person applies there too, if the model leaves a total weight of under 40, and under two thirds of the trait's own.
We first let that weight stand for the residuals' squares. It was 4.1 where they were 3.1, so the sites now add their rounded squares.

A row could still be one site's own, if the covariates left little of the trait at the variant's other holders. So the test of each variant's shares now weighs the sites by their residuals too,
in linear and logistic models (`shares/mod.rs`). It still weighs them by the trait as well, since the sites can undo the adjustment with the totals that they see.

**Cost.** Each linear null fit takes one more round, which opens the number of sites that fail. Such a logistic one takes two. No approval lifts the refusal, and a dry run does not foresee it.

Weighing the residuals changed the status of none of 25,000 rows, in five scans of `diverse`, with 6 sites and with 14. The sites uploaded 1% and 4% more. A row near the limits can still tip, since the weights are rounded.
If one site has nearly all of its privacy group's residuals, the scan of all sites loses the rows that another scan could fit without that group. The site can consent.

**Test.** `test_a_trait_given_what_it_was_computed_from`, `test_a_diagnosis_that_a_covariate_gives_for_all_but_a_few_people` and `test_a_row_is_withheld_if_the_covariates_leave_the_trait_to_one_of_its_holders` in `tests/disclosure/test_residuals.py`.

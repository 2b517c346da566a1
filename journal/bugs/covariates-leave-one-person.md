# Covariates that nearly determine a trait left it to one person

**Status.** Fixed.

**Found by.** An outside test of the disclosure rules.

**How it showed.** LDL had been computed from three other lipids, and one value was mistyped by 1 mmol/L. A scan of it with those three as covariates ran without a hold, and its rows gave that person's
genotype at 300 of 300 variants. If one site rounded more coarsely instead, every row was nearly that site's own.

**Cause.** The outlier and share checks see the trait, but a row is a sum over its residuals. The null fit's own test stopped only at about 99% for a site, and did not look at people.

**Fix.** After a linear null fit, with or without offsets, each site applies those checks' limits to its residuals (`null/concentration.rs`). The scan is refused if somebody has over a quarter of their squares, or a site over 90%.
So that approvals and consents still count, the person's share or the site's odds must also be 1.5 times those in the trait itself. A site that dominates the trait is left to the share check.

The test of each variant's shares still weighs the sites by the trait. A logistic model's residuals are below 1, and are not tested.

**Cost.** Each linear null fit takes one more round, which opens the number of sites that fail. No approval lifts the refusal, and a dry run does not foresee it.

**Test.** `test_a_trait_given_what_it_was_computed_from` in `tests/disclosure/test_residuals.py`.

# An outlier was not sought among the people who have calls

**Status.** Fixed. By reading, every earlier release has it.

**Found by.** An outside test of the privacy guards.

**How it showed.** A weight of 950 for 95.0 had 14% of the variance in 20,000 people, and passed. At variants that only 400 people had, it had 89%, and 300 rows gave 98% of that person's genotypes.

**Cause.** The outlier check looked only at everybody analysed.

**Fix.** Each batch [repeats the check](../sets-of-people.md) among the people who have calls, for the trait, each shared covariate and a linear model's residuals, and withholds a failing row as `few_people`. Such a variant cannot be conditioned on. With several privacy groups, the admission and the batches also test each group.

**Cost.** See [the measurements](../sets-of-people.md#cost).

**Test.** `test_an_outlier_is_sought_among_the_people_who_have_calls`, `test_a_variant_with_such_a_row_cannot_be_conditioned_on` and `each_privacy_group_needs_ten_cases_and_no_outlier`.

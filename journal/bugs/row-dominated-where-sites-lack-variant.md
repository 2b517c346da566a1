# A row can be nearly one site's own where the other large sites lack the variant

**Status.** Fixed.

**Found by.** An outside test of the rules for one site's sums.

**How it showed.** One site had a trait for 1,900 people and two for 15 each. Three more had it in full, but their files lacked 20 variants.
The scan was not held, 14 of those rows were published, and their `BETA` had a correlation of 0.993 with the large site's own.

**Cause.** The [share check](trait-varies-at-one-site.md) weighs the sites once for each scan. The rules for each variant only count sites,
however few people they analyse.

**Fix.** Sites are [weighed by their information](../weighing-information.md) at each variant, and the plan records which have consented at the admission.

The first fix weighed only each variant's calls, and only against one site. It missed two sites with over 99.5% of a row's people. It also missed holders with equal numbers of people
but 781, 5 and 5 cases, where `Z` had a correlation of 0.987 with the first site's own.

A fix for both was built and undone (c3f9d65c to 3fc1c74f). Where a site lacked a variant, three more rounds weighed its holders by their people and by the trait, in steps
of 0.5%. Both expected failures passed with it. But an outside test found two new faults. With under about 200 cases a step is less than one case, so any site could read
a lacking site's exact number of cases (40 of 40), and from two strata one person's status (4 of 4, also with 14 sites and covariates). And all rows of Y were withheld
for 4 of 8 traits at a site with 83% to 86% of the trait. The test's author would have kept the fix, since the old leak is in published rows and only sites see the new one.
We undid it because the new one reaches a single person, wherever a site lacks a variant. The fix also missed sites that lack a variant only for their cases.

**Cost.** [The rule's page](../weighing-information.md#cost) has it.

That outside test counted the withheld variants among 400, before and after the first fix, where sites lack variants independently:

| consortium | complete trait | trait that the small sites half lack |
|---|---|---|
| one site has 90%, and the others lack 30% of the variants | 29, then 65 | 80, then 112 |
| one site has 80% | 20, then 54 | 39, then 75 |
| one site has 60% | 15, then 21 | 28, then 59 |
| sites of 50% and 44% and four small ones, each lacking 15% | 13, then 34 | 47, then 96 |
| ten sites from 34% down to 3%, each lacking 20% | 0, then 0 | 0, then 0 |

**Test.** `test_a_row_is_not_one_sites_own_where_the_other_large_sites_lack_it` in `tests/disclosure/test_one_site.py`, and
`test_a_row_is_not_two_sites_own_where_the_other_large_sites_lack_it` and `test_a_row_is_not_one_sites_own_where_its_other_holders_have_few_cases` in `tests/disclosure/test_shares.py`.

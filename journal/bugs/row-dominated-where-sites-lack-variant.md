# A row can be nearly one site's own where the other large sites lack the variant

**Status.** Open.

**Found by.** An outside test of the rules for one site's sums.

**How it showed.** One site had a trait for 1,900 people and two for 15 each. Three more had it in full, but their files lacked 20 variants.
The scan was not held, 14 of those rows were published, and their `BETA` had a correlation of 0.993 with the large site's own.

**Cause.** The [share check](trait-varies-at-one-site.md) weighs the sites once for each scan. The rules for each variant only count sites,
however few people they analyse.

**Fix.** The case of one site is fixed for a single scan, though [not for the difference of two](dominated-row-by-subtraction.md). After the carrier filter, each batch adds the numbers of calls. For a variant with any missing, each site
then says whether it has over 90% of them, at over twice its odds among all the scan's people, and if one does the variant is withheld. The admission
has accepted those odds, with consent where it was needed, so the plan need not say who consented. No sum of dosages is opened before this. The sites
learn a withheld variant's number of calls, which its row used to show, and that some site dominates it.

The case of two sites is open. They can have over 99.5% of a row's people if a third has a handful. Weighing each site against its own share of the
scan cannot find that, since the small site's share only grows when others lack the variant. A fixed share would withhold every row of a scan
to which two sites have consented. That case does need a plan that records the consents.

The trait's variation is not weighed for each variant either, which is open too. In an outside test of this release's fixes, a variant's holders had equal
numbers of people but 781, 5 and 5 cases, and `Z` had a correlation of 0.987 with the first site's own.

A fix for both was built and undone (c3f9d65c to 3fc1c74f). Where a site lacked a variant, three more rounds weighed its holders by their people and by the trait, in steps
of 0.5%. Both expected failures passed with it. But an outside test found two new faults. With under about 200 cases a step is less than one case, so any site could read
a lacking site's exact number of cases (40 of 40), and from two strata one person's status (4 of 4, also with 14 sites and covariates). And all rows of Y were withheld
for 4 of 8 traits at a site with 83% to 86% of the trait. The test's author would have kept the fix, since the old leak is in published rows and only sites see the new one.
We undid it because the new one reaches a single person, wherever a site lacks a variant. The fix also missed sites that lack a variant only for their cases.

**Cost.** Under `standard` and `strict` each batch takes one more round, and two if calls are missing. No variant with complete calls is withheld,
nor any of which no site has 90%. In the test, 12 of 30 variants are withheld, against none before, and they are the 12 that one site dominates.

That outside test counted the withheld variants among 400, before and after the fix, where sites lack variants independently:

| consortium | complete trait | trait that the small sites half lack |
|---|---|---|
| one site has 90%, and the others lack 30% of the variants | 29, then 65 | 80, then 112 |
| one site has 80% | 20, then 54 | 39, then 75 |
| one site has 60% | 15, then 21 | 28, then 59 |
| sites of 50% and 44% and four small ones, each lacking 15% | 13, then 34 | 47, then 96 |
| ten sites from 34% down to 3%, each lacking 20% | 0, then 0 | 0, then 0 |

The `diverse` preset did not change. No approval or consent brings such rows back, and a row does not say which rule withheld it.

**Test.** `test_a_row_is_not_one_sites_own_where_the_other_large_sites_lack_it` in `tests/disclosure/test_one_site.py`.
`test_a_row_is_not_two_sites_own_where_the_other_large_sites_lack_it` in `tests/known_issues/test_disclosure.py` is expected to fail,
as is `test_a_row_is_not_one_sites_own_where_its_other_holders_have_few_cases` there.

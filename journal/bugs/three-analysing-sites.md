# Three analysing sites suffice, whatever the groups' size

**Status.** Fixed.

**Found by.** An outside test of privacy.

**How it showed.** One of them solved one scan for another's allele counts.

**Cause.** The least number of sites was fixed at three.

**Fix.** The share check asks for `min_group_size` sites with five people each, unless the consortium is smaller than that. Fewer sites need an
approval and their own consent, which lasts as long as the same people are analysed.

Under `standard`, a site that had the trait but no case counted at first, although its intercept left it out. That was [a bug of its own](rare-trait-at-few-sites.md).

**Cost.** A trait that only three or four sites have is held until they consent.

**Test.** `test_a_trait_that_few_sites_supply_runs_only_with_their_consent` and `test_a_trait_with_one_case_in_500_needs_no_approval`
in `tests/disclosure/test_one_site.py`.

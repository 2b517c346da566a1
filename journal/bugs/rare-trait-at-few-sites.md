# Under `standard`, a rare trait may be analysed at only three or four sites

**Status.** Fixed.

**Found by.** A review of the rules for one site's sums.

**How it showed.** With site intercepts, the sites that have no case are left out. If three or four remain, the scan needs no consent, and one of them can
[solve for the others' allele counts](few-sites-solve.md).

**Cause.** The share check counts a site that has the trait but no case, [on purpose](three-analysing-sites.md).

**Fix.** Only the sites that analyse five people count, under either policy. `people_of_one_class` is deleted.

**Cost.** In a consortium of five or more sites, a trait with cases at only three or four needs an approval and those sites' consent, once.

**Test.** `a_rare_trait_with_cases_at_three_sites_needs_their_consent` in `crates/disclosure/tests/checks/sharing.rs`, and
`test_a_trait_that_few_sites_supply_runs_only_with_their_consent` in `tests/disclosure/test_one_site.py`.

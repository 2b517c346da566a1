# All sites less two groups can be one site

**Status.** Fixed.

**Found by.** An outside test of privacy.

**How it showed.** It happens if only one site of the third group has the trait.

**Cause.** The pair check added up the differing sites of all absent groups.

**Fix.** A rule for each absent group would miss the first and third group, plus the second and third, less all. It would also stop most reruns of rare
traits where there are many groups. So the check takes all versions of a column, which are those that agree on the sites that they share. Their site
sets cut the consortium into parts, and every combination of them is a sum of whole parts. Each part must have the column at no site or at three.

**Cost.** The scan that would complete such a combination is held for consent, and a rerun that would do so is refused. An admission takes one more
round once the history has scans on other sites.

**Test.** `test_all_sites_less_two_groups_are_not_one_site` in `tests/disclosure/test_one_site.py`, and
`no_combination_of_site_sets_leaves_one_site` in `crates/disclosure/tests/checks/sharing.rs`.

# A dominated row that is withheld is the difference of two published ones

**Status.** Open.

**Found by.** An outside test of this release's fixes.

**How it showed.** A group had sites of 2,500, 2,000, 50, 50 and 50 people, and the second lacked 20 variants. A scan of that group withheld all 20.
A scan of all sites and one of the other group published them with no approval, and their difference had a correlation of 0.98 with the largest
site's own `BETA`. In the same way, everyone less men gave rows that the scan of women withheld.
[Founder variants](../founder-variants.md) are no different: one that a site dominated within its group was withheld for that group, and published for all sites and for the other group.

**Cause.** [A variant's calls are weighed](row-dominated-where-sites-lack-variant.md) in the whole scan only. Its carrying sites are also counted in each group.

**Fix.** Groups are fixed. Sites are [weighed by their information](../weighing-information.md) within each privacy group that another scan could leave out, and only blurred totals of a group are opened.
A group that one or two sites dominate whatever the variant is not weighed, or the scan of all sites would lose every row. The pair check holds the scan without that group instead.

Under `strict`, strata are fixed where sites lack the variant. A scan with a stratum or a filter also weighs each site's other people, times the variant's call rate there.

A founder variant among those people stays open, since no scan reads their dosages. The stratum's own variance cannot stand in for theirs if they are of another ancestry, and reading them would be worse than the bug:
in `bench/difference_carriers.py`, one site dominated a fifth of other ancestries at 15% of the main ancestry's rows with 14 sites, and at 20% with six.

Since 0.5.0 [a sample of variants is read](../rules-for-rows.md) among the people who differ, and a scan is held if one site dominates at over 1% of them. What is open is the rest.

**Cost.** A variant that one site dominates within its group is withheld from the scan of all sites, even if nobody ever leaves that group out. Under `strict` a stratum likewise loses a variant if one or two of its holders have nearly all
their other people, even if everyone is never scanned. That is 1 of 30 rows in the test, and none where all sites hold a variant. The site can consent.

**Test.** `test_a_dominated_row_is_not_the_difference_of_two_published_ones` in `tests/disclosure/test_shares.py`, and `test_a_row_that_a_large_site_lacks_is_not_everyone_less_one_stratum`. `test_a_dominated_row_is_not_everyone_less_one_stratum` is expected to fail.

## Known issue: One site's data, rank 10

**A founder variant's row that is withheld in one stratum can be the difference of two published rows,** those of everyone and of the other stratum. A scan is held if that is so at over 1% of the variants.

**Meanwhile.** Before you share two such scans, drop the rows that the remaining stratum's scan withholds.

**Shown by.** `test_a_dominated_row_is_not_everyone_less_one_stratum`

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

Strata are open, since no scan knows the dosages of the people whom it leaves out. Each batch would have to read its difference from every earlier scan.

**Cost.** A variant that one site dominates within its group is withheld from the scan of all sites, even if nobody ever leaves that group out.

**Test.** `test_a_dominated_row_is_not_the_difference_of_two_published_ones` in `tests/disclosure/test_shares.py`. `test_a_dominated_row_is_not_everyone_less_one_stratum` is expected to fail.

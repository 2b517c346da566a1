# A scan on a former group is not recognised under another trait's name

**Status.** Fixed.

**Found by.** A review of the fix for [a site that joins](joining-site-holds-group-scans.md).

**How it showed.** A trait is scanned on one group, which a site then joins. A copy of the trait is scanned on all sites, and then on the other group. The
three scans give the new site's sum. Another trait of the very same people gives its allele counts among them.

**Cause.** The last scan is checked by its own sites alone, and none of them has the former group's column. So only the trait's name links the two.

**Fix.** The scan on all sites can compare the two columns. If they are versions, and the former group leaves one or two sites of today's, its entry counts that group as one site,
as it does a dominated group. The pair check then holds a scan without the group, whatever its name. This needs no new format. Names are still compared, for the entries of earlier releases.

We first presumed that every such column is a version, which held every trait for good.

**Cost.** Only the people, traits and unregistered covariates of a scan on a former group are affected.

**Test.** `a_trait_on_a_former_group_does_not_show_the_new_site_under_another_name` in `crates/disclosure/tests/checks/membership.rs`.

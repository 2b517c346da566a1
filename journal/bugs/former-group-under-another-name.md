# A scan on a former group is not recognised under another trait's name

**Status.** Open.

**Found by.** A review of the fix for [a site that joins](joining-site-holds-group-scans.md).

**How it showed.** A trait is scanned on one group, which a site then joins. A copy of the trait is scanned on all sites, and then on the other group. The
three scans give the new site's sum. Another trait of the very same people gives its allele counts among them.

**Cause.** The last scan is checked by its own sites alone, and none of them has the former group's column. So only the trait's name links the two.

**Fix.** We first presumed that every such column is a version, which held every trait for good. The scan on all sites can compare the two columns, but
its record has no place for the result. That needs a new format of the history's records.

**Cost.** None so far, since nothing has changed.

**Test.** `a_trait_on_a_former_group_does_not_show_the_new_site_under_another_name` in `crates/disclosure/tests/checks/membership.rs`, which is expected to fail.

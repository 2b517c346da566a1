# After a site left or was renamed, every new trait was held

**Status.** Fixed. No release had it.

**Found by.** An outside test of the rules for one site's sums.

**How it showed.** A group had once been scanned by itself, if only in an automatic rerun, and then fell to two of its former names. From then on each
new trait on all sites needed an approval and every site's consent. Rebuilds did not help.

**Cause.** The [rule for site sets](groups-leave-one-site.md) took a column for a version of the new one if they differed at fewer than three shared
sites. That is true of any two columns that share only two sites, and those two then formed a part of their own.

**Fix.** A column whose site set cuts through one of today's groups counts only if it equals the new one at all of three or more shared sites, or has the
same name in a scan of the same trait. A renamed site also still counts among the sites of an earlier scan of its group.

**Cost.** The trait that was scanned on the former group can still be held once on all sites. No round is added.

**Test.** `a_scan_on_a_group_that_a_site_has_left_holds_no_other_trait` and `a_site_that_changes_its_name_still_counts_in_earlier_scans` in
`crates/disclosure/tests/checks/membership.rs`.

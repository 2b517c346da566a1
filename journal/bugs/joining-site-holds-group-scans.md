# After a site joined, every trait was held on the other group

**Status.** Fixed. No release had it.

**Found by.** An outside test of the rules for one site's sums.

**How it showed.** One trait had been scanned on a group, which a site then joined. Every other trait that was scanned on all sites was then held on the
other group, and a rerun on that group published nothing.

**Cause.** The [rule for site sets](groups-leave-one-site.md) took every column on other sites for a version of the new one, since no site can
compare them. The former group's site set then cut the new site off as a part of its own.

**Fix.** It is that for [a site that leaves](leaving-site-holds-every-scan.md). The trait that was scanned on the former group is still held, since its
three scans do give the new site's sum.

**Cost.** That trait is not recognised [under another name](former-group-under-another-name.md). A registered covariate, or the people of a trait that
nobody lacks, can still be held once, if both former groups were scanned with it.

**Test.** `a_scan_on_a_group_that_a_site_has_joined_holds_only_its_own_trait` and
`a_trait_on_both_former_groups_does_not_show_the_new_site_under_another_name` in `crates/disclosure/tests/checks/membership.rs`.

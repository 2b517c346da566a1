# Everyone less each privacy group can be one person

**Status.** Open if the last scan lacks the group that differs. Fixed for the other four orders.

**Found by.** An outside test of the history of scans.

**How it showed.** A trait with missing values was scanned on all sites, and then on each of two privacy groups, by `--sites` or by two outages under `--on-site-loss reduce`.
The last scan lacked one person, who had no covariate or had just withdrawn. The allele counts gave that person's dosages at 335 of 335 variants. All six orders passed, and so did 60 people of one site. Release 0.3.0 has the case of the covariate too.

**Cause.** A job on one group compares no set of people that has sites outside it, and the pair check counts those sites as differing. In a job on all sites, no site can propose the sum of two groups' scans, since it sees only one.

**Fix.** Two sets on different sites are now compared at the sites that both have, once a third scan has the rest of the larger one. They must differ in nobody, or in ten people at three sites. Otherwise the distance check holds the scan.
If the third scan's sites are absent, it is recognised by its recipe. So one of the same people under another recipe is missed.

We did not compare the two without a third scan, [as for traits](last-stratum-lacks-the-site.md). Unrelated traits' people are often close within one group.
Any earlier trait that lacks one of the group's sites would then hold every complete trait's rerun on that group.

If the last scan runs without the group that differs, nobody in its job can tell. The history would have to record which earlier sets are close within each group. That has not been tried.

An outside test then found that a complete trait passes once any scan has run on its group. That job entered the group's set of everyone, and a repeat of an entry was not tested.
Now only a repeat of a scan's own entry is exempt from this comparison.

**Cost.** One round, in a job that completes three such scans. A pending withdrawal now holds a trait's rerun on one group, if it has run on all sites and on the other.

**Test.** `other_sites.rs` in `crates/disclosure`. Its `the_last_scan_is_held_although_it_lacks_the_group_that_differs` is expected to fail.

## Known issue: One person's data, rank 10

**A scan on all sites, less one on each privacy group, can be one person or one site.** It happens if one group's scan lacks somebody who has no covariate or has just withdrawn, and the other group's comes last or has another model. Two outages under `--on-site-loss reduce` can cause that.

**Meanwhile.** Form one privacy group, or use `strict`.

**Shown by.** `the_last_scan_is_held_although_it_lacks_the_group_that_differs` in `crates/disclosure`

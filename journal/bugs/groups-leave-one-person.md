# Everyone less each privacy group can be one person

**Status.** Open.

**Found by.** An outside test of the history of scans.

**How it showed.** A trait with missing values was scanned on all sites, and then on each of two privacy groups, by `--sites` or by two outages under `--on-site-loss reduce`.
The last scan lacked one person, who had no covariate or had just withdrawn. The allele counts gave that person's dosages at 335 of 335 variants. All six orders passed, and so did 60 people of one site. Release 0.3.0 has the case of the covariate too.

**Cause.** A job on one group compares no set of people that has sites outside it, and the pair check counts those sites as differing. The cause of the orders that end with all sites was not traced.

**Fix.** None was built. The sites could compare two sets at the sites that both have, [as they do for traits](last-stratum-lacks-the-site.md). But unrelated traits' people are often close within one group.
Any earlier trait that lacks one of the group's sites would then hold every complete trait's rerun on that group.

Only the third scan should be held. If it runs without the group that differs, nobody in its job can tell. So the history would have to record which earlier sets are close within each group.

**Test.** `everyone_less_each_group_is_not_one_person` in `crates/disclosure` is expected to fail.

# A scan group's leader can single out one site of another scan

**Status.** Fixed.

**Found by.** A review of the shared pass, in the [unreleased work](../../experiments/unreleased-work/README.md)
that followed 0.2.0, found the first two forms. The third was found while that fix was written again.

**How it showed.** A coordinator runs one variant of a scan in two scan groups, and a site subtracts the two
totals. In three cases the difference was the sum of one site alone, which breaks promise 3. In the first, the
leader has sites 0 to 2 and the scan has sites 2 to 4, and the leader asks for the variant only once. The scan's
total then fell by 0.1849, in units of 0.0002, and site 2's own sum by 0.1852. In the second, two leaders differ
at sites 0 to 2, as the pair check allows. In the third, the scan's people have no calls of the variant at one
site, and another scan with calls there is in only one of the groups. These ran with the real kernels and
rounds, but without gateways.

**Cause.** A scan's higher derivatives depend on its residualised genotype. With site intercepts, each site fits
a part of that to the leader's people, so it changed only at the sites that the scan had in common with the
leader, or at which the leaders differed. In the third case, a site chose the dosage that replaces missing calls
by looking at all members.

**Fix.** Scans with site intercepts share a subgroup only if their plans name the same contributing sites. A
scan's totals under two leaders then differ at the same sites as the leaders' own totals do. Each member's
replacement for missing calls depends only on its own calls. The unreleased fix let the other scans share along
a direction from totals alone, but in one test that finished none of their rows, so they do not share here.
Coarser leaks remained, so scans now [share no arithmetic at all](shared-pass-shows-more.md), which replaces this fix.

**Cost.** A trait that some site lacks shares a first visit only with traits of the same sites, and otherwise
takes the stages for one scan. That was not timed. Traits that all sites have are as fast as before, and such a
trait no longer makes them do without their site covariates. No format changes.

**Test.** `every_site_uploads_the_same_words_for_a_scan_in_a_group_as_alone` in `crates/kernels/tests/pooled/groups.rs`. It replaced three
tests of the leader's direction, which commit `91c75f3` has. Without the fix, the scan's direction
changes by 0.11, 0.004 and 0.002 at one site, and by nothing at its others.

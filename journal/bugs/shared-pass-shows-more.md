# The shared pass shows a site more than the pooled sum

**Status.** Fixed.

**Found by.** A review of the documents against the promises.

**How it showed.** A curious gateway in `testing/attacks` showed four leaks, with six real sites. After scans were regrouped, as by
a retry, 432 of the 437 words that it saw were new. When a scan that withheld its variant was exchanged for another, words of the other scans'
totals changed by exactly one site's own difference. With a rank as a covariate, the totals showed that two scans' people differed at
one site. And a site with a large sum sent the cap of its size, so that the total gave the other sites' sum.

**Cause.** In the first visit, a scan's residualised genotype came from its group's leader and common covariates, and the
kernel's units came from the people of all members. The first visit's sizes and shares were capped, and so were the sizes
in the profile rounds of every binary trait, also of one that ran alone.

**Fix.** [No total depends on the group](../../docs/shared-pass.md#what-is-revealed), so a scan's totals are those that it has alone. The first visit and its
kernels are deleted, and commit `91c75f3` has them. [Earlier fixes](leader-singles-out-site.md) restricted who could share, and each left another
case. To be independent of the group, each scan would need its own residualised genotype and its own units, and sharing those was the whole gain.

Profile rounds send no sizes. The sites count how many of them exceed a fixed limit, and upload only if none does. A random number in place of the
cap would only have hidden most of the others' sum, and a count of the sites at each cap would have been a new disclosure.

**Cost.** Many scans together now take about the CPU that they take one by one. With the other fixes, 30 scans take
[2.1 times the CPU of 0.2.0](../earlier-figures.md#what-the-fixes-since-020-cost). A lone scan of a common binary trait uploads 357 bytes a variant instead of 252, planning included (60,000
people at 14 sites, 1,500 variants). Scans together, which sent about half as much as lone ones, now send the same. The messages change, and no stored format does.

**Test.** The first four tests in `testing/attacks/tests/protocol/scan_groups.rs`, which fail without the fix, and
`every_site_uploads_the_same_words_for_a_scan_in_a_group_as_alone` in `crates/kernels/tests/pooled/groups.rs`.

Two smaller leaks of these kinds remain, outside the shared pass: [the carrier filter's cap](carrier-total-shows-one-site.md) and
[a retry on another processor](retry-on-other-processor.md).

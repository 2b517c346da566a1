# Three tests of a variant's parts ignored the privacy groups

**Status.** Fixed.

**Found by.** An outside test of privacy groups, in three forms.

**How it showed.** Each took a scan on all sites and one without a group, none of which was held.

- Three sites of one group lacked some calls, and one site of the other did. `--case-freq` gave that site's 200 frequencies to 0.0025.
- Three sites of one group had no case, and one site of the other had none. `--case-freq` gave that site's frequencies to 0.004.
- One group had female carriers and a single male one. The two codings of X gave his trait with a correlation of 1.00.

**Cause.** Each test counted its three sites over the whole scan.

**Fix.** `SiteModel::site_sets` lists the sets of sites over which a variant's total could be opened, and the tests of the fills and of the cases' alleles loop over it. The two sexes go through the same function as genotypes and cases, which already counted each group, and a halved conditioning variant is counted so too. The admission counts the sites without cases in each group.

**What remains.** An earlier release's scan on all sites has already published these totals. A new scan without a group is judged only by its own sites, so it can still complete the pair. The changelog says so.

**Cost.** None with one group. With several, more of those columns are `NA`, more rows of X are withheld, and `--case-freq` needs the consent of a group's one or two sites without cases.

**Test.** `test_the_parts_of_a_variant_are_judged_in_each_privacy_group`.

# An export does not tell which rows lack an outvoted site

**Status.** Open.

**Found by.** An outside test of the vote on alleles.

**How it showed.** In sound cohorts of two African and three European sites, the vote set aside up to 160 of 65,486 variants. Their rows were `OK` and listed every site, with `BETA` up to 0.13 from the pooled fit of the files.
The notice names only the site, and the lower `N_CALLED` looks like missing calls. A sound African site lost up to 0.11% of its variants.

**Cause.** Only the signed freeze has the list. The vote has no reference, so a true difference of ancestry can look like a reversal.

**Fix.** None has been tried in the program. An export can derive a mark from the freeze, and leave the signed rows as they are. A reference of the site's own ancestry in the variant list lost 0.002% of sound variants in the tester's simulation.

## Known issue: Wrong answers, rank 40

**A row at which the vote on alleles dropped a site's calls is `OK` and still names that site in `SITES`.** An analyst cannot tell which rows those are. A site of a distant ancestry loses up to about 0.1% of its sound variants so.

**Meanwhile.** Ask each site that a notice names for its list from `cofit qc --reversed`.

**Shown by.** `test_an_export_tells_which_rows_lack_an_outvoted_site`

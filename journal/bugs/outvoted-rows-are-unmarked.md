# An export does not tell which rows lack an outvoted site

**Status.** Fixed.

**Found by.** An outside test of the vote on alleles.

**How it showed.** In sound cohorts of two African and three European sites, the vote set aside up to 160 of 65,486 variants. Their rows were `OK` and listed every site, with `BETA` up to 0.13 from the pooled fit of the files.
The notice named only the site, and the lower `N_CALLED` looked like missing calls.

**Cause.** Only the signed freeze has the list, and no reader of rows looked at it.

**Fix.** Readers derive the column `SITES_SET_ASIDE` from the freeze, for exports, loci, look-ups and the web page. Signed rows and `SITES` are as before, and a scan without such a variant has no such column.
A sidecar lists those variants in the description that the exporter signs. Putting the freeze itself there was rejected, since it takes megabytes and has each variant's eligibility. So the exporter vouches for the column offline, and `verify --online` checks it against the freeze.

**Test.** `test_each_row_says_whose_dosages_it_ignores`.

**Cost.** A look-up reads each freeze once more. GWAS-SSF has no place for the mark, but its `n` is `N_CALLED`. The tables of `meta` and `compare` have no mark, and those commands print the scan's notice.

# A freeze skipped the comparison of strands if no site could read the variant list

**Status.** Fixed, except where no site's gateway or worker has a `[genotypes]` or `[imputation]` table.

**Found by.** Reading the code for failed reads that pass unnoticed, after an outside test of the core.

**How it showed.** With the list's file away at every site, a freeze was taken although one site's A/T and C/G SNPs were flipped. Only the gateways' logs said so.

**Cause.** A store knows only the list's digest, so the sites learn from one site's file which SNPs are A/T or C/G. Without one they compared nothing.

**Fix.** If no site can read the list, each site whose gateway or worker names one in its settings declines the freeze, and says how to put it back.
If no node names a list, the freeze is still taken with a line in the logs. No guide sets a site up like that, but the simulation's nodes have only stores.

**Cost.** A new freeze needs the list's file at one site at least.

**Test.** `test_no_freeze_is_taken_while_no_site_can_read_the_list` in `tests/e2e/test_strands.py`.

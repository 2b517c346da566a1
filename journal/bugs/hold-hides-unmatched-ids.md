# A hold hides that a site's ids match nobody

**Status.** Fixed.

**Found by.** An outside test.

**How it showed.** One of three sites had a BGEN with placeholder ids and no `.sample` file. Every scan was held for its size, with the advice to check the filters. Among six sites the pair check held it, and
with a covariate the scan of three was refused as not shared.

**Cause.** The site's warning about its ids was gathered only by the plan, which such a scan never reaches.

**Fix.** Every hold, and that refusal, ends with the sites' warnings about how their files match. Those depend on no filter, and any admitted scan would show them.

The same report said that a bad value in `covariates.tsv` was blamed on the phenotype file. That no longer happens: with `12kg` or `-999` in that file, the message names it.

**Cost.** An admission that holds a scan takes one more gather.

**Test.** `test_a_hold_carries_the_warning_of_a_site_whose_ids_match_nobody`.

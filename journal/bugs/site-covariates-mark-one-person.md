# Two site covariates could together mark one person

**Status.** Open.

**Found by.** [The work on site PCs](../closing-leaks.md#site-pcs).

**How it showed.** Two covariates differed in one person at a site, and a scan with both passed.

**Cause.** The outlier check took only a site's own components together.

**Fix.** It now takes all numeric site covariates of a scan together. Twins are still counted together only in the components, where equal values show them. Covariates of separate scans still combine.

**Cost.** By the figures for site PCs, chance holds no site of 100 people with normal covariates.

**Test.** `test_two_site_covariates_together_do_not_mark_one_person`.

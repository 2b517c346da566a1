# Two site covariates could together mark one person

**Status.** Fixed.

**Found by.** [The work on site PCs](../closing-leaks.md#site-pcs).

**How it showed.** Two covariates differed in one person at a site, and a scan with both passed.

**Cause.** The outlier check took only a site's own components together.

**Fix.** It now takes all numeric site covariates of a scan together. Twins are still counted together only in the components, where equal values show them.
Covariates of separate scans are [regressed on each other](few-people-in-other-differences.md), but not on traits or shared covariates, under either policy. A site holds one that differs from such a combination in one to four people.

**Cost.** By the figures for site PCs, chance holds no site of 100 people with normal covariates.

**Test.** `test_two_site_covariates_together_do_not_mark_one_person`, and `test_site_covariates_of_two_scans_do_not_mark_one_person`.

# A variant's carrying sites are not counted for combinations of columns, or for offsets

**Status.** Open.

**Found by.** A review of the rules for one site's sums.

**How it showed.** A covariate is twice the age plus one at all sites but three, and only one of those three carries a variant. The variant gets a row, and
the sites can combine its totals into a sum over that one site.

**Cause.** [The null fit](two-sites-share-covariate.md) asks that three sites supply every combination, but does not know their variants.
[The counts for each variant](absent-sites-hold-variant.md) cover the trait and each shared covariate singly, and no offset.

**Fix.** None yet. A full test needs a matrix of the carrying sites' shares for each variant, which is a new total to open and a new cost for every row.
An offset could be counted as a covariate is.

**Cost.** None so far, since nothing has changed.

**Test.** `test_a_variant_needs_three_carrying_sites_for_a_combination_of_covariates` in `tests/known_issues/test_disclosure.py`. Offsets have none.

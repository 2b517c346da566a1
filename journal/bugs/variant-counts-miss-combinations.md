# A variant's carrying sites were not counted for combinations of columns, or for offsets

**Status.** Fixed.

**Found by.** A review of the rules for one site's sums.

**How it showed.** A covariate is twice the age plus one at all sites but three, and only one of those three carries a variant. The variant gets a row, and
the sites can combine its totals into a sum over that one site.

**Cause.** [The null fit](two-sites-share-covariate.md) asks that three sites supply every combination, but does not know their variants.
[The counts for each variant](absent-sites-hold-variant.md) cover the trait and each shared covariate singly, and no offset.

**Fix.** Offsets in one unit are fixed. The plan of each segment counts the sites at which its offset is left by their own columns, and those at which it varies.
If only some sites are in such a set, a variant needs carriers at three of them. Plans that were made earlier [give no more rows](earlier-plan-lacks-offset-rule.md).
A set of [one or two sites](offset-varies-at-one-site.md) refuses the scan.

The combination above is fixed too. For each shared covariate, a variant needs carriers at three of the sites at which the other covariates leave a thousandth of its variance.
Any combination with that covariate varies at all of those. That costs a few bits a row for each covariate that some site computes from others.

Where fewer than three such sites exist, as when half the sites use one formula and half another, each formula has its own set: the sites that do not use it. Sites recognise equal formulas by a short hash of their
rounded coefficients (`null/formulas.rs`). Exchanging the coefficients was not built, since those of a tiny site are its people's values. Nor was a matrix of the carrying sites' shares for each variant, which would be a new total for every row.
The hash misses exact formulas within 0.1% of each other, rounded ones within 13%, and up to one other pair in 256.

For an offset, the plan also counts the sites that have a thousandth of its pooled variance, which covers those that use a far smaller unit.

A conditioning variant's carrying sites are [counted for offsets](conditioning-on-withheld-variant.md), and also [for the trait, the covariates and the privacy groups](../signals.md#the-conditioning-gap).

**Cost.** Planning takes two more rounds for each segment with an offset, and one if nearly all sites compute a covariate. Two formulas cost the 1 row of 30 that the test plants. An offset that varies at every site withholds nothing. In the test, one that
half the sites set to zero withholds the 3 of 30 variants that only one of the others carries, against none before.

**Test.** `test_a_variant_needs_carriers_at_three_of_the_sites_that_supply_an_offset` in `tests/disclosure/test_one_site.py`.
`test_a_variant_needs_three_carrying_sites_for_a_combination_of_covariates` is there too.
`test_a_variant_needs_three_carrying_sites_for_each_formula_of_a_covariate` and `a_variant_is_withheld_that_only_one_of_an_offsets_three_suppliers_carries` show the rest.

# A reduced scan can show whether one site has a carrier

**Status.** Fixed.

**Found by.** The fix for [variants that an outage withheld](outage-withholds-variants.md), whose page has the
argument.

**How it showed.** It takes a shared covariate that varies at only one site of the absent group. The sites can
then subtract two counts. This was found by reading.

**Cause.** The pair check counted the absent group's sites at which a column is not zero. A constant counted too, although it hides nothing. The
two scans' totals with the covariate then differ by that one site's own sum, which is worse than the count.

**Fix.** The history now has each group's number of sites at which a column varies, if it does at any. Such a rerun is refused, and whichever of the
two scans comes second is held. Columns that were admitted earlier keep their former numbers.

**Cost.** More reruns are refused, if a group has few sites at which the trait or a covariate varies.

**Test.** `a_group_is_not_left_out_if_a_column_varies_at_only_one_of_its_sites` in `crates/disclosure/tests/checks/sharing.rs`.

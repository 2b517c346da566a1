# The largest site passes the rules on 90%

**Status.** Fixed.

**Found by.** An outside test of the disclosure checks.

**How it showed.** A site had 77% of the genotyped people and 95% of the analysed. The scan ran without a hold or consent, and its effects had a correlation of 0.97 with the site's own.

**Cause.** `Part::dominates` multiplies the limit by the site's odds among the genotyped. The limit for each variant, in `MaxOdds::new`, rises with the scan's odds too.

**Fix.** The limits are flat, and are in `cofit_core::shares`. The exceptions for a large site and for an unbalanced consortium are deleted, with the two rounds that compared the sites' sizes.
Weights are rounded by up to 10%, which used to let 91.5% pass, so the limits now allow for the rounding. Sixteenths of a vote gave way to one bit: three sites must each have over 0.5%.
The same rule now weighs the sites of each privacy group, where only one site's 90% counted before.

**Cost.** A consortium in which one site has over 90% needs an approval and that site's consent once for each trait, set of people and variant list. Between 86% and 90% that depends on the rounding, as it does for
a third site with 0.5% to 0.72%. Many sites of under 0.5% no longer add up to a third. None of the synthetic consortia is that uneven.

**Test.** `test_a_scan_is_held_if_the_largest_site_has_nearly_all_of_its_people` in `tests/disclosure/test_shares.py`, and
`the_limits_do_not_depend_on_how_many_people_the_sites_have_genotyped` in `crates/disclosure`.

# A conditioned row can be nearly one site's own

**Status.** Fixed.

**Found by.** An outside test of the [rule for founder variants](../founder-variants.md).

**How it showed.** Five sites had 2,000 people each. Sixty common variants had an r² with a lead variant of about 0.5 at one site, and 0.996 at the others,
as when one cohort has another ancestry. A scan with `--condition` on the lead published all 60 under the default policy, with no consent.
Their `BETA` had a correlation of 0.98 with that site's own conditioned result.

**Cause.** The rule weighs sites by minor alleles. A conditioned row weighs them by the variation that the conditioning variants leave, which is nearly all
at the site where the linkage differs.

**Fix.** Sites are [weighed by their information](../weighing-information.md), both before and after the conditioning variants. A row that fails only afterwards is `COLLINEAR` if under a tenth of its information is left, and otherwise withheld.
Withholding them all would have stopped `--stepwise` at nearly every locus, since most leads have a proxy that differs in a few people.

**Cost.** Two more rounds for each batch of a conditioned scan, and up to ten more if rows fail. Such proxies no longer have a conditional estimate.

**Test.** `test_a_conditioned_row_is_not_the_own_of_a_site_with_other_linkage` and `test_a_proxy_that_differs_from_its_lead_at_one_site_does_not_stop_a_search` in `tests/disclosure/test_shares.py`.

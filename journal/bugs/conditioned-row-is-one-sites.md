# A conditioned row can be nearly one site's own

**Status.** Open.

**Found by.** An outside test of the [rule for founder variants](../founder-variants.md).

**How it showed.** Five sites had 2,000 people each. Sixty common variants had an r² with a lead variant of about 0.5 at one site, and 0.996 at the others,
as when one cohort has another ancestry. A scan with `--condition` on the lead published all 60 under the default policy, with no consent.
Their `BETA` had a correlation of 0.98 with that site's own conditioned result.

**Cause.** The rule weighs sites by minor alleles. A conditioned row weighs them by the variation that the conditioning variants leave, which is nearly all
at the site where the linkage differs.

**Fix.** None yet. Each site would have to compare its residual variation with the total before any sum with the trait is opened. Those come in the same round today.

**Cost.** None so far, since nothing has changed.

**Test.** `test_a_conditioned_row_is_not_the_own_of_a_site_with_other_linkage` is expected to fail.

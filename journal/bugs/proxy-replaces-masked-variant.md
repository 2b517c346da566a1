# A proxy replaces a withheld variant that the lead masks

**Status.** Fixed.

**Found by.** A review of the search for signals.

**How it showed.** A variant was associated only given the lead, and the conditional scan withheld it. Its proxy stood alone in a 95% set.

**Cause.** A missing row stopped the search only if its variant was associated without conditioning.

**Fix.** A scan that lacks a row gives no lead and no set. It can only end the search, with a notice, if none of its variants is associated. Stopping at every missing row was rejected, since one rare variant would cost the set of a locus with a single signal, which does not depend on that scan. A bound from allele frequencies on the missing row's Z was too wide with several leads.

**Test.** `test_a_proxy_does_not_replace_a_withheld_variant_that_the_lead_masks` in `tests/e2e/test_unfinished_loci.py`.

**Cost.** A locus with several signals now has only its first lead, and no set, if a step withholds any variant. An outside test met that with a lead that only three of five sites carry.

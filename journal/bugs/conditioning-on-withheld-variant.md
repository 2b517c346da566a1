# `--condition` accepts a variant that one site dominates

**Status.** Fixed.

**Found by.** An outside test of this release's fixes.

**How it showed.** Six variants that were withheld because [one site had nearly all their calls](row-dominated-where-sites-lack-variant.md) were accepted
as conditioning variants. The ratio of `SE` in the two exports gave a withheld row's `CHISQ`, 38.4 against that site's own 40.9, and the plan held its mean
dosage. A variant that too few suppliers of an offset carry was accepted too.

**Cause.** Planning applied only the carrier filter to a conditioning variant, and the two new rules were in the batches alone.

**Fix.** Planning applies both rules before it opens the variant's mean, and refuses the scan if either fails. Every segment's offset counts, since each
segment's null fit uses the variant. [Other sets of sites](../signals.md#the-conditioning-gap) were added later.

**Cost.** Planning takes up to three more rounds for each conditioning variant. A variant with complete calls is never refused for this, unless only
some sites supply an offset. The remedy is to condition on a linked variant.

**Test.** `test_a_row_is_not_one_sites_own_where_the_other_large_sites_lack_it` and `test_a_variant_needs_carriers_at_three_of_the_sites_that_supply_an_offset`
in `tests/disclosure/test_one_site.py`.

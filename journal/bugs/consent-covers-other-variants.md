# An approval of one variant released the whole genome

**Status.** Fixed.

**Found by.** An outside test of the guards.

**How it showed.** The pair check held a look-up of a trait that one person lacked. Once it was approved, the same scan of every variant ran unheld, and gave that person's genotypes.

**Cause.** A consent in the history named two columns and no variants. An approval that stood for a site that had left had the same gap.

**Fix.** A column that gets a consent always has an entry of its own, with its scan's variants. The consent covers that column only at those. The request to the site gives their number.
The pair's other column may have any variants, since otherwise one approved look-up would hold every scan of everyone.

**Cost.** A consent of an earlier release, or one given on another variant list, must be given again. A job takes one more round once a site has left. A scan that an earlier consent covers still has no notice of it.

**Test.** `a_consent_covers_only_the_variants_that_were_approved` and `an_approval_stands_for_a_former_site_only_at_its_own_variants` in `crates/disclosure`.

# A site that had lost a trait let its multiple pass

**Status.** Fixed.

**Found by.** An outside test of the history of scans.

**How it showed.** A weight was scanned in kilograms. One site then corrected a value, and lost its `history_dir`. The weight in pounds was admitted, and gave that person's genotypes at 271 of 272 variants.

**Cause.** A site that could not recompute a term counted nobody. The other sites cancelled exactly, so the new trait passed as an exact combination.

**Fix.** Such a site now counts as one person, as it does for two versions on one scale. That also applies to the regression on a trait of other people. It holds a scan only if most people cancel at another site.

**Cost.** A multiple of a lost trait waits for a rebuild or an approval, even if the edit was of many people.

**Test.** `a_lost_trait_holds_its_multiples_until_a_rebuild` and `a_lost_trait_holds_a_multiple_that_lacks_some_controls` in `crates/disclosure`.

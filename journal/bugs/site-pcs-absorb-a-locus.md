# A site's principal components absorb a locus

**Status.** Fixed.

**Found by.** An outside test of the analyses.

**How it showed.** In a region of long linkage with 0.3% of the variants, Z fell from 10.9 to 4.0, and all 34 hits were lost.

**Cause.** Pruning at an r² of 0.1 keeps variants that all follow one haplotype loosely, and together they make a component.

**Fix.** The site computes each component's loadings. If a hundredth of the variants in a row has a tenth of the squared loadings, it leaves out the large ones there and searches again, up to three times.
A fixed list of regions would need a build, and would miss a population's own inversions.

**Test.** `test_a_region_of_long_linkage_keeps_its_association`, `only_loadings_that_lie_together_are_a_region`.

**Cost.** One more read of the pruned variants, and up to three more searches at a site that has such regions. Every site computes its components again after the upgrade.

# A mask shows one site's product of two allele counts

**Status.** Fixed.

**Found by.** An attack on the real programs, by somebody who had not written them.

**How it showed.** One unit had carriers at sites a, b and c, and another at c, d and e. With site intercepts, the mask's `SE` and the units' rows gave the product of their counts at c: 81.006 against 9 × 9.

**Cause.** Each site centres its own columns, so a pair of units has a product only at the sites that carry both. The argument for masks had covered only their products with the trait.

**Fix.** Pairs that are in the same masks count together, and must be carried at no site or at three. The masks that have any other such set are withheld.
The same reader then left out one of two overlapping genes with `--extract`, so that the other's pairs counted together, and subtracted across two scans: 162.02 against 162. Genes that share a unit now get masks only together.

Two scans of the same people could still have different masks, if the rule for founder variants withholds a unit for only one of their traits. That was not tried.

**Cost.** One round for each few thousand masks. [The journal](../gene-tests.md#pairs-of-units) has the share that is withheld.

**Test.** `test_a_mask_whose_units_meet_at_one_site_is_withheld`, and the tests in `batch/masks/pairs.rs`.

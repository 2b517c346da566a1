# The approval of a fit covers any conditioning variant or score

**Status.** Fixed.

**Found by.** An outside test of the privacy guards.

**How it showed.** An approver released a fit with an outlier, since it had no genotypes. A fit with `--condition` on twenty variants then ran unheld, and gave all twenty of the outlier's genotypes. A site's consent that showed "variants: 0" covered conditioning too.

**Cause.** Only the variants that have rows counted as tested.

**Fix.** `tested_genotypes.rs` names every field of a request, so a new option does not compile until it is judged. Conditioning variants count as tested.
An approval of 0.5.0 recorded only its rows, so its conditioning variants are read from its recipe, and it still covers its repeats.

A score needs an approval of all autosomes, or of a scan with the score of that name. Two other ways were considered:

| option | why not |
|---|---|
| Count a score's variants as tested | The approval of one coefficient would then release the rows of all those variants, and every other score of them. |
| Ask only for the variants in its weights | Each scan of a PheWAS would hold millions of ranges, and a site that cannot read the weights would disagree with the others. |

**Cost.** An approval or a consent for a region, or for a fit without genotypes, no longer covers a score or a conditioning variant elsewhere. A genome-wide scan's covers them as before.
The conditioning variants now also take the checks among the people who have calls.

**Test.** `tests/disclosure/test_approval_scope.py`, and `an_approval_that_recorded_only_rows_covers_its_own_conditioning_variants`.

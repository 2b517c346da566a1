# A mask shows its only double carrier

**Status.** Open.

**Found by.** The design of gene tests.

**How it showed.** A mask's `SE` gives its sum of squares, and its units' rows give theirs. The difference counts the people who carry two units. If that is one, a mask of a stratum shows whether they are in it, and a logistic mask gives their fitted risk.

**Cause.** The pooled fit of a sum needs the products between its terms. A variant's own row shows the number of its homozygotes in the same way.

**Fix.** None is known that keeps the masks exact.

| option | why not |
|---|---|
| Withhold a mask with one to nine double carriers. | Whether it is withheld then shows whether the stratum has none or one. |
| Fit a mask only from ten double carriers on. | Two units with 300 carriers each among 620,000 people expect 0.15, so most masks would go. Two nested masks, or two strata, could still differ by one. |
| Leave the products out, as if the units were independent. | That is no pooled fit, and its test is wrong for linked units. ACAT-V already combines the units' rows. |
| Round or blur the sum of squares. | One double carrier among 400 moves an `SE` of 0.05 by 1e-4, which is a hundred times the tolerance. |

The products can no longer be [one site's own](mask-shows-one-sites-product.md) merely because few sites carry both units.

**Cost.** None so far.

**Test.** `tests/known_issues/test_genes_and_scores.py`, which is expected to fail.

## Known issue: One person's data, rank 60

**A burden mask counts the people who carry two of its units.** If there is only one, whoever knows their genome learns that they take part, and which strata they are in.

**Meanwhile.** Leave out `--masks`. ACAT-V tests the genes without them.

**Shown by.** `test_a_mask_does_not_show_the_stratum_of_its_only_double_carrier`

# A score shows a withheld variant, or one genotype of a variant

**Status.** Open for two scores that differ in one withheld variant. Otherwise fixed.

**Found by.** The design of scores, and then an attack on the real programs by somebody who had not written them.

**How it showed.** With a score A of one variant, a fit of `A*A`, less the variant's row, gave its only homozygote's trait: 1.303508 against 1.303511. `log(A)` analysed only the carriers, and `A*flag` was a stratum without its rules.
Within a stratum, a score's fit less its published variants' rows is the row of its withheld ones.
A first fix counted only those variants. The same reader then recovered a trait through twelve withheld variants with one carrier between them, and through one missing call, which a score and a row fill differently.
A second fix counted ten carriers anywhere, and a founder variant among eleven without carriers then gave one site's own sum: 6.861 against 6.863.

**Cause.** A variant is no column, so the checks of columns never compared a score with one.

**Fix.** A score stands alone, ranked or in deciles, and is refused if its people would leave one to nine of its variants withheld, as many carriers of those, or as many people without a call. [The journal](../fits-and-scores.md#the-rules-for-using-a-score) has the rules.

That count is of one score. Two that share their weights and ten withheld variants can differ in an eleventh. The check of columns holds their fits only if that has under ten carriers, or has them at few sites. Both scores must be registered, and public scores rarely share weights.
The count also takes a variant with a tiny weight for cover, and leaves out what needs a null model, such as site covariates that explain a variant.

**Cost.** One read of the score's variants for each set of people.

**Test.** `tests/e2e/test_score_rules.py`, and `tests/known_issues/test_genes_and_scores.py`, which is expected to fail.

## Known issue: One person's data, rank 105

**Two registered scores with the same weights can differ in one variant that a stratum withholds,** if ten others of theirs are withheld too. Their fits then give its row.

**Meanwhile.** Do not accept a score that is another with a few variants added or left out.

**Shown by.** `test_two_scores_do_not_differ_by_one_withheld_variant`

# A site that imputes counts the panel's third allele with REF

**Status.** Fixed.

**Found by.** A review of [the fix for split indels](split-indel-third-allele.md).

**How it showed.** The panel has `G>A` and `G>T`, and the list has `A>G`. Copies of T counted as G. So it was with indels.

**Cause.** Imputation read each variant of the panel singly.

**Fix.** The import's rule finds the other records, and their imputed dosages are subtracted. For an indel, the model's states decide whether
the alleles exclude each other, so a person's dosages still depend on nobody else's. If they leave it open, the variant is left out with a notice.
An allele that is too rare for the model is not imputed, and cannot be subtracted.

**Cost.** Stores are imputed again, and the model is decoded once more before that. The time was not measured.
A panel with the major allele first [loses some indels](major-first-loses-indels.md) at split positions, with a notice.

**Test.** `a_third_allele_of_the_panel_is_not_counted_with_ref` in `crates/imputation/src/tests/site.rs`.

# Credible sets undercover at strong quantitative loci

**Status.** Fixed.

**Found by.** An outside test of the analyses.

**How it showed.** Where a variant explained 60% of a protein's level, 150 of 200 sets at 95% held it.

**Cause.** The Bayes factors took Student's t² for twice the log likelihood ratio. It divides by the variance that the variant leaves, so the log odds between variants were 1 / (1 − r²) times too large.

**Fix.** `Region::deviance` gives n log(1 + t² / n) for a linear row, and both the choice of contenders and the Bayes factors use it. It has n for the residual degrees of freedom, which a region's rows do not carry.
We also simulated logistic sets from Wald's statistics, as `--test wald` has them. They covered 99%, 100% and 93% of 200 loci at log odds ratios of 1.2, 2.5 and 3, so those were left alone.

**Test.** `sets_hold_the_causal_variant_of_a_strong_quantitative_locus`.

**Cost.** Sets at such loci are larger, and more variants are fitted again.

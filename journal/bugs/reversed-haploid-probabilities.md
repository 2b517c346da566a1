# A BCF with males' probabilities reversed is used

**Status.** Fixed.

**Found by.** An outside test of the fixes to input files.

**How it showed.** plink2 2.00a3.5 with `--export bcf vcf-dosage=GP` writes a haploid sample's two values in the wrong
order. The rows on X were wrong, with no notice.

**Cause.** `GP` was preferred to `GT` without comparing them.

**Fix.** The import stops if most haploid calls that have probabilities are contradicted by them. The same program's VCF
is right. A file in which no haploid sample has both a call and probabilities [is judged by its header](faulty-bcf-of-plink2.md).

**Cost.** None was measured.

**Test.** `haploid_probabilities_that_contradict_their_calls_are_refused` in
`crates/genotypes/tests/genotypes/ploidy.rs`.

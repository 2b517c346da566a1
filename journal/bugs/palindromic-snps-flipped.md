# A/T and C/G SNPs on the other strand are used

**Status.** Open.

**Found by.** An outside test of the input files.

**How it showed.** Their rows are wrong. Only a genome-wide scan gives a notice.

**Cause.** The alleles cannot show the strand, and frequencies are compared only afterwards.

**Fix.** Partial. Where other SNPs of a file are on both strands, the A/T and C/G SNPs of those chromosomes are
now left out. Where they alone are flipped, the file is a valid file of other genotypes, so only a comparison
with other sites can show it. The present comparison uses published rows. One before publishing needs a new
pooled frequency, at the freeze, whose difference from a scan's `ALT_FREQ` gives the genotypes of those whom the
scan leaves out. It would need a disclosure analysis, and has not been built. Near a frequency of one half
nothing can show the fault.

**Cost.** A file with SNPs on both strands loses its A/T and C/G SNPs until it is corrected.

**Test.** `tests/known_issues/test_genotype_files.py::test_palindromic_snps_on_the_other_strand_are_not_used`,
which is expected to fail. `palindromic_snps_are_left_out_where_others_are_on_both_strands` in
`crates/genotypes/tests/genotypes/alleles.rs` shows the part that is fixed.

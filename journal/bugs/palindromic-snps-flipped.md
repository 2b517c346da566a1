# A/T and C/G SNPs on the other strand are used

**Status.** Open.

**Found by.** An outside test of the input files.

**How it showed.** Their rows are wrong. Only a genome-wide scan gives a notice.

**Cause.** The alleles cannot show the strand, and frequencies are compared only afterwards. This comes from
reading the code.

**Fix.** None yet. Proposed: compare frequencies before publishing. Near a frequency of one half nothing can
show it.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_genotype_files.py::test_palindromic_snps_on_the_other_strand_are_not_used`,
which is expected to fail.

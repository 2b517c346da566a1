# A second probe on the other strand is subtracted as a third allele

**Status.** Fixed.

**Found by.** An outside test of the fixes to input files. No release had the fault.

**How it showed.** The list and every site had `G>A`. One site also had a probe for a rare T, written on the other strand
as `C>A`. All that site's dosages became 0, and the row was wrong with no notice.

**Cause.** [The fix for split SNPs](split-snps-counted-two-ways.md) takes the base that two records share for REF. Two
copies of C were subtracted from everybody, and results below zero were rounded up.

**Fix.** The site leaves the SNP out if over a quarter of the carriers would have more than two alleles. If nobody has
the record's other allele, the counts cannot show that. The SNP is then left out if the third allele would be the major
one, unless both records have the shared base first.

**Cost.** The site loses a SNP whose own record may be sound, until it removes the second probe. The import's report
counts such SNPs, and over 0.1% of the variants give a warning. The time was not measured.

**Test.** `a_second_probe_on_the_other_strand_is_not_subtracted` and
`one_wrong_call_of_a_rare_third_allele_does_not_cost_the_snp` in `crates/genotypes/tests/genotypes/alleles.rs`.

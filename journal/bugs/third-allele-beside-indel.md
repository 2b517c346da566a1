# A SNP that was split from an indel is counted with REF

**Status.** Open.

**Found by.** A review of [the fix for split indels](split-indel-third-allele.md).

**How it showed.** The site has `A>AT` and `A>G`, and the list has `AT>A`. Copies of G count as A. So do those of a deletion beside an insertion
in a file without one order of alleles. By reading, a site that imputes also counts the third allele of a panel's split record, where the list has REF as its ALT.

**Cause.** A SNP and an insertion after it can be on one haplotype, so the dosages need not show whether they were one record.
Imputation reads each variant of the panel singly.

**Fix.** None yet. The rule for two indels needs alleles that exclude each other. Imputation has not been attempted. Proposed: make the list's
REF the genome's, after which nothing needs subtracting.

**Cost.** None.

**Test.** `tests/known_issues/test_genotype_files.py::test_a_snp_that_was_split_from_an_indel_is_not_counted`, which is expected to fail.

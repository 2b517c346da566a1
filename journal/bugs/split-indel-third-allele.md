# A third allele of a split indel is counted

**Status.** Open.

**Found by.** A review of the limits of the fixes to input files.

**How it showed.** The site has `A>AT` and `A>ATT`, and the list has the alleles the other way round, as `AT>A`. Copies
of ATT count as A. By reading, a site that imputes also counts the third allele of a panel's split SNP, where the list
has REF as its ALT.

**Cause.** Split indels do not show that they were one record. Two at one position can also be on one haplotype, or be
each other's mirror.

**Fix.** None yet. Subtracting every indel at that position would spoil sound records. Proposed: make the list's REF the
genome's, after which nothing needs subtracting.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_genotype_files.py::test_a_third_allele_of_a_split_indel_is_not_counted`, which is
expected to fail.

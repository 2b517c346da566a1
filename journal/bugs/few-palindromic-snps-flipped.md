# A few A/T and C/G SNPs on the other strand are used

**Status.** Open.

**Found by.** The work on [the check of the strand](palindromic-snps-flipped.md).

**How it showed.** Two flipped SNPs among 200 sound variants pass the freeze, and their rows are wrong.

**Cause.** The file is a valid file of other genotypes. At a single SNP, a mirrored frequency is also what ancestry or a choice of patients
can give, and at a frequency of one half a flip changes nothing that can be compared.

**Fix.** None. The freeze stops a site once enough SNPs agree, and [the guide](../../docs/quality-control.md#the-strand-at-the-freeze) lists
what it misses. A lower threshold would stop sound sites of a distant ancestry.

**Cost.** None.

**Test.** `tests/known_issues/test_genotype_files.py::test_a_few_palindromic_snps_on_the_other_strand_are_not_used`, which is expected to fail.

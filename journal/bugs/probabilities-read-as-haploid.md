# Three GP values on a record with two ALTs are read as haploid

**Status.** Open.

**Found by.** An outside test of the input files.

**How it showed.** Both alleles' rows are wrong.

**Cause.** Ploidy is taken from the length of GP, although GT is diploid. This comes from reading the code.

**Fix.** None yet. Proposed: fail where the two disagree.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_genotype_files.py::test_three_probabilities_for_two_alts_are_not_a_haploid_call`,
which is expected to fail.

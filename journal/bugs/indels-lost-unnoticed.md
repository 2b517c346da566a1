# A site can lose all its indels

**Status.** Open.

**Found by.** An outside test of the input files.

**How it showed.** It happens if they are not left-aligned, or if only the SNPs have REF and ALT reversed.

**Cause.** Coverage is not judged for indels apart from SNPs. This comes from reading the code.

**Fix.** None yet. Proposed: judge each class of variants.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_genotype_files.py::test_indels_that_are_not_left_aligned_are_not_lost`,
which is expected to fail.

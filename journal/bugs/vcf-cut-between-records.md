# A VCF that is cut between records is imported

**Status.** Open.

**Found by.** An outside test of the input files.

**How it showed.** The site lacks the end of a chromosome.

**Cause.** Nothing looks for a long gap. This comes from reading the code.

**Fix.** None yet. Proposed: stop at a gap that the other sites do not have.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_genotype_files.py::test_a_vcf_that_lacks_the_end_of_a_chromosome_is_not_used`, which
is expected to fail.

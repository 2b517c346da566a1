# A header in a `.fam` shifts everyone's genotypes

**Status.** Open.

**Found by.** An outside test of the input files.

**How it showed.** Each person gets the next one's genotypes, if the size of the `.bed` still fits.

**Cause.** The header is taken for a person. This comes from reading the code.

**Fix.** None yet. Proposed: refuse a first line whose sex is not a code.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_genotype_files.py::test_a_header_in_a_fam_file_does_not_shift_the_people`,
which is expected to fail.

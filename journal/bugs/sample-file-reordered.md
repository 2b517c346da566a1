# A reordered `.sample` passes

**Status.** Open.

**Found by.** An outside test of the input files.

**How it showed.** People get others' genotypes if the BGEN's own ids are those of `ID_1`.

**Cause.** The BGEN's ids are not compared with that column. This comes from reading the code.

**Fix.** None yet. Proposed: compare it too.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_genotype_files.py::test_a_reordered_sample_file_is_not_used`, which is
expected to fail.

# A reordered `.sample` passes

**Status.** Fixed.

**Found by.** An outside test of the input files.

**How it showed.** People get others' genotypes if the BGEN's own ids are those of `ID_1`.

**Cause.** The BGEN's ids were not compared with that column.

**Fix.** They are, unless two people share a value in it, as families do.

**Cost.** None.

**Test.** `tests/e2e/test_counted_alleles.py`, and
`a_sample_file_is_compared_with_a_bgen_that_has_its_first_column` in
`crates/genotypes/tests/genotypes/alleles.rs`.

# A gzipped `.bim` reverses `ref`

**Status.** Fixed.

**Found by.** An outside test of the sites' files.

**How it showed.** With `ref = "last"`, all 50 rows had REF and ALT exchanged.

**Cause.** The test for a `.bim` knew only the ending `.zst`.

**Fix.** It uses the list of endings by which the file was found.

**Test.** `a_declared_ref_means_the_same_in_a_compressed_bim` in `crates/genotypes/tests/genotypes/alleles.rs`.

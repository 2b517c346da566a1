# A mistyped `--out` replaces a site's data

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** `variants list` overwrote a `.psam` or `.pvar`, and `qc` the phenotype file.

**Cause.** Only the files on the command line counted as inputs.

**Fix.** These commands replace only a file of the kind that they write.

**Test.** `test_an_output_replaces_only_a_file_of_its_own_kind`.

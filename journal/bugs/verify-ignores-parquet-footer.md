# `verify` accepts a Parquet file with a false footer

**Status.** Open.

**Found by.** An outside test of access and exports.

**How it showed.** Readers then show REF and ALT exchanged, or miss rows.

**Cause.** Logical types, metadata, counts and statistics are not checked. This comes from reading the code.

**Fix.** None yet. Proposed: compare them with the values.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_verifying.py::test_a_parquet_file_that_pandas_reads_with_swapped_alleles_is_rejected`,
which is expected to fail.

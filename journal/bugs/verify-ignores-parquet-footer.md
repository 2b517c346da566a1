# `verify` accepted a Parquet file with a false footer

**Status.** Fixed.

**Found by.** An outside test of access and exports.

**How it showed.** With the stored values unchanged, pandas showed REF and ALT exchanged or other positions, read half
of the rows, or found none in a region.

**Cause.** `verify` read the pages and ignored everything that the file says about them, on which readers act.

**Fix.** Every claim that a file makes about its values must be true of them, and one that cannot be checked is rejected
(`crates/report/src/export/footer.rs`). That covers types, counts, statistics, the page index, Bloom filters, and the
schemas of Arrow and pandas. We did not demand the very bytes that cofit writes, since a filtered copy would then never
verify, and a new version of the Parquet library could reject old exports.

**Cost.** A Parquet file is decoded twice, which was not measured. A copy with a declared sort order, or with another
program's metadata such as Spark's, is now rejected. Estimates of distinct values and of sizes, and the statistics
inside page headers, [are not checked](parquet-page-statistics-unchecked.md).

**Test.** `tests/e2e/test_verifying.py::test_a_parquet_file_that_readers_show_differently_is_rejected`,
`test_a_false_claim_about_a_parquet_files_values_is_rejected` and
`test_a_parquet_file_that_was_only_rewritten_verifies`.

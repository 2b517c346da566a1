# `verify` accepted a Parquet file in which other readers found invented values

**Status.** Fixed.

**Found by.** An outside test of the fix for [false footers](verify-ignores-parquet-footer.md).

**How it showed.** A footer listed invented row groups, and then the true ones inside a number that was marked as a
string. The file verified, while pandas and DuckDB showed the invented values. With two columns' paths exchanged, it
verified and fastparquet showed REF as ALT.

**Cause.** `verify` trusted one parser's view. The Parquet library ignores the type that a file gives a field, and skips
the fields that it finds redundant. Other readers obey both.

**Fix.** The footer, the page headers, the page indexes and the Bloom filters' headers are read again by a strict parser
(`crates/report/src/export/thrift.rs` and `structures.rs`). It rejects a field that is unknown, repeated or of the wrong
type. Each column chunk must have its column's path and type, and an index must point to the pages themselves.

**Cost.** The metadata is parsed once more, which was not measured. A copy with a field that a later version of Parquet
adds is rejected until the parser knows it.

**Test.** `tests/e2e/test_verifying.py::test_a_parquet_file_that_parsers_read_differently_is_rejected`, and
`only_the_plain_encoding_of_known_fields_is_read` in `crates/report`.

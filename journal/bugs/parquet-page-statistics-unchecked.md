# `verify` does not check the statistics in a Parquet page's header

**Status.** Open.

**Found by.** Reading, during the fix for [false footers](verify-ignores-parquet-footer.md).

**How it showed.** A copy of an export with a false greatest `POS` in a page's header verifies. A reader that skips
pages by those statistics would miss rows in a filtered query. We have not shown that with any reader. The footer's
estimates of distinct values and of sizes, and its lists of encodings, are not checked either.

**Cause.** Only the statistics in the footer and in the page index are compared with the values.

**Fix.** None yet. `crates/report/src/export/structures.rs` parses each page's statistics, which could be compared with
that page's values as those of the page index are. Rejecting them outright would reject pyarrow's copies.

**Cost.** None.

**Test.** `tests/known_issues/test_verifying.py::test_false_statistics_in_a_page_header_are_rejected`.

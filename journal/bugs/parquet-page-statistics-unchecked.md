# `verify` did not check the statistics in a Parquet page's header

**Status.** Fixed.

**Found by.** A review of the limits of the fixes to `verify`.

**How it showed.** A copy of an export with a false greatest `POS` in a page's header verified. A reader that skips
pages by those statistics would miss rows in a filtered query.

**Cause.** Only the statistics in the footer and in the page index were compared with the values.

**Fix.** Each data page's bounds, in their older and newer fields, and its counts of rows, nulls and NaNs must be true
of that page's values. The footer's estimates of distinct values and of sizes stay unchecked, since they decide no row.

**Cost.** `verify` reads the pages' headers once more.

**Test.** `tests/e2e/test_verifying.py::test_false_statistics_in_a_page_header_are_rejected`.

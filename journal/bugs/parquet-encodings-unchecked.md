# `verify` accepted a Parquet footer with false encodings

**Status.** Fixed.

**Found by.** An outside test of this release's fixes.

**How it showed.** One changed byte said that every page of `ID` used its dictionary. The file verified, and Spark then
found no row for an id that was on a later page.

**Cause.** The footer's two lists of encodings were not compared with the pages.

**Fix.** Each list must have the encoding of every data page.

**Cost.** None.

**Test.** `tests/e2e/test_verifying.py::test_a_footer_that_hides_the_pages_without_a_dictionary_is_rejected`.

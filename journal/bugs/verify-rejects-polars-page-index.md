# `verify` rejected a true copy that Polars wrote in several pages

**Status.** Fixed. No release had this bug.

**Found by.** Verifying other programs' copies during [another fix](verify-parses-footer-differently.md).

**How it showed.** An unchanged table that Polars had rewritten failed with "a false page index for N_CALLED".

**Cause.** The fix for [false footers](verify-ignores-parquet-footer.md) wanted a page's bounds to be among its values.
The format promises only that they enclose them, and Polars gives every page the bounds of its dictionary.

**Fix.** A page index must only enclose its values. The footer's bounds of numbers must still be exact, since readers
answer queries from them.

**Cost.** None.

**Test.** `tests/e2e/test_verifying.py::test_a_page_index_with_wider_bounds_verifies_as_polars_writes_it`.

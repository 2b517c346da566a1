# A column's name was taken for an expression

**Status.** Fixed.

**Found by.** An outside test of the clients.

**How it showed.** With a column `log(crp)` in base 10 beside `crp`, the scan computed the natural logarithm of `crp`.

**Cause.** The text is parsed before any site looks for a column of that name.

**Fix.** A site that has such a column fails the scan, and asks for a plain name. A column such as `HLA-B*27` still cannot be
scanned under that name.

**Cost.** None.

**Test.** `tests/e2e/test_expressions.py::test_what_is_not_allowed`.

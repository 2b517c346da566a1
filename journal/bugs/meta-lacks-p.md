# PLINK 1.9 could not clump `meta`'s table

**Status.** Fixed.

**Found by.** An outside test with other tools' files.

**How it showed.** `--clump` refused the table.

**Cause.** It had only `LOG10P`.

**Fix.** Its last column is `P`, written as in a scan's export.

**Cost.** None.

**Test.** `check` in `tests/e2e/test_meta.py`.

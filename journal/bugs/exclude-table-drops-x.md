# A nameless variant in an `exclude` table cost the site all of X

**Status.** Fixed.

**Found by.** An outside test of the clients.

**How it showed.** The table had the columns `CHROM` and `ID`, and one row was `X,.`. The site lost all of X, with no notice. The bug came with [the reading of tables](quoted-exclude-list.md), and was never released.

**Cause.** Cells without a letter or a digit were dropped, which left a line with only `X`.

**Fix.** A `.` keeps its place in the row. If a file has several names on some line, an `X` beside an empty cell stops the import.

**Cost.** A list with several names on a line must have its `X` without a comma after it, and without a tab beside it if the file has tabs between names.

**Test.** `test_a_dot_names_no_variant` in `tests/e2e/test_variant_names.py`, and the unit tests in `crates/genotypes/src/import/exclusions.rs`.

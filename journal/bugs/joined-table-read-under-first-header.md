# A joined table was read under its first header

**Status.** Fixed.

**Found by.** An outside test with other tools' files.

**How it showed.** One chromosome of plink2's output had `OR` for `BETA`. `meta` found all its 50 null variants significant.

**Cause.** The second header passed for a row of another term than `ADD`.

**Fix.** `TextTable` stops at any header that differs from the first, for all its readers.

**Cost.** None.

**Test.** `test_a_file_that_would_give_wrong_rows_is_refused` in `tests/e2e/test_meta.py`, and `an_error_names_the_line_and_the_cell` in `crates/genotypes/src/text_table.rs`.

# A line of `recode.txt` for an unknown column is ignored

**Status.** Fixed.

**Found by.** An outside test of the input files.

**How it showed.** With a misspelt name, the codes are used as values.

**Cause.** The names were not checked.

**Fix.** Scans wait, and their status and `cofit doctor` give the line's number. The operator corrects the line, or
confirms once that the site lacks that column, as where sites share one `recode.txt`.

**Cost.** A site that already has such a line waits after the upgrade until its operator has done either.

**Test.** `tests/e2e/test_doubtful_phenotypes.py::test_an_emptied_or_misspelt_recode_file_is_waited_for`, and
`crates/phenotypes/tests/files.rs`.

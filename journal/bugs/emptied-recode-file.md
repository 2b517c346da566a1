# An emptied `recode.txt` is obeyed

**Status.** Fixed.

**Found by.** An outside test of the input files.

**How it showed.** After a failed copy, codes for missing values are used as values.

**Cause.** Only the file's existence was remembered.

**Fix.** The site remembers the replacements. A scan waits if one has gone or is cut short while its code is still in
the column.

**Cost.** Removing such a replacement on purpose takes `cofit phenotypes confirm`.

**Test.** `tests/e2e/test_doubtful_phenotypes.py::test_an_emptied_or_misspelt_recode_file_is_waited_for`, and
`crates/phenotypes/tests/files.rs`.

# Three kinds of variant list were misread after the fix for quotes

**Status.** Fixed. No release had it.

**Found by.** An outside test of this release's fixes.

**How it showed.** R's header `"X"` excluded all of chromosome X, with no notice. An `exclude` file with only a header, such as `CHR SNP A1 A2`, stopped the import. `--extract` split an ID at its apostrophe.

**Cause.** [That fix](quoted-exclude-list.md) took away quotes before it looked for `X`, took any word with a digit for a variant's name, and kept an ID whole only if it had a comma.

**Fix.** A file that starts with `"X"` is in doubt, so the import stops and says how to write either meaning. A first line that has a plain word, or numbers its columns, is a header. Any listed ID is kept whole.

**Cost.** An unquoted `X` on a line of its own still excludes the chromosome, even where it is a header.

**Test.** `an_x_that_may_be_a_header_is_refused` and `only_names_of_another_kind_than_the_lists_are_refused` in `crates/genotypes`, and `test_an_id_with_an_apostrophe_is_extracted` in `tests/e2e/test_variant_names.py`.

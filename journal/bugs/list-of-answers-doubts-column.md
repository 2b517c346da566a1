# A list of answers has a sound column with three decimals refused

**Status.** Open, unless the dictionary calls the column categorical.

**Found by.** An outside test of the tables.

**How it showed.** A file had `2.153` in one column, and `1,2` and `1,2,3` in another. The first column was refused, as if its points separated thousands.

**Cause.** Any `1,2` counts as a sign that the file has decimal commas.

**Fix.** A categorical column with a cell such as `1,2,3` is no such sign. Without the declaration the file is still refused, since it has the same bytes as one with decimal commas and a typing error.

We first let such a cell alone cancel its column's evidence, and undid that: one mistyped `24,5,1` among 599 decimal commas then had 3,153 grams read as 3.153, in rows that were `OK`. Counting such cells would be a new guess. The test first used `2.150`, which also fails as a padded label, and so hid this cause.

**Test.** `a_list_of_answers_casts_no_doubt_on_another_column` in `crates/phenotypes` is expected to fail, and `a_categorical_list_of_answers_casts_no_doubt_on_another_column` passes. `one_mistyped_number_does_not_hide_a_files_decimal_commas` guards the other side.

## Known issue: Smaller broken promises, rank 20

**A cell such as `1,2` can have a sound column with three decimals refused,** as if its points separated thousands.

**Meanwhile.** Call the list categorical in the dictionary, if it also has cells such as `1,2,3`. Otherwise keep it out of that file.

**Shown by.** `a_list_of_answers_casts_no_doubt_on_another_column` in `crates/phenotypes`

# A miswritten dictionary is ignored without a word

**Status.** Fixed.

**Found by.** An outside test of the input files.

**How it showed.** A BMI of 0 was analysed despite a bound of 10, with no notice. The dictionary had the heading `MINIMUM`, the name `bmi1-bmi2` or `BMI1`, or was saved as `dictionary.txt`.

**Cause.** Unknown headings, lines that fit no column, and other files were all passed over. Sites share one dictionary, so a line without a column is usual.

**Fix.** A usual synonym of an absent `MIN`, `MAX` or `LEVELS` is an error, as is a heading whose first word names an absent bound. So is a valid dictionary with a spreadsheet's ending, if there is no `dictionary.tsv`. If any site has a dictionary, every shared column of a scan needs the same line at every site ([why](../stops-for-unsound-models.md)).

Taking every heading that starts alike was built first, and refused a sound `LEVEL_OF_EVIDENCE`. Looking for an unused line that names the column in another case or within a range came next, and missed `bim`, a line beside `*`, and a site without the file.

**Cost.** A partial dictionary needs more lines.

**Test.** `a_dictionarys_bounds_are_not_lost_to_a_heading_or_a_name` and `a_misspelt_line_leaves_its_column_without_one` in `crates/phenotypes`, and `tests/e2e/test_unsound_models.py`.

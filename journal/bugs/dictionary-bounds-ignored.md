# A miswritten dictionary is ignored without a word

**Status.** Fixed.

**Found by.** An outside test of the input files.

**How it showed.** A BMI of 0 was analysed despite a bound of 10, with no notice. The dictionary had the heading `MINIMUM`, the name `bmi1-bmi2` or `BMI1`, or was saved as `dictionary.txt`.

**Cause.** Unknown headings, lines that fit no column, and other files were all passed over. Sites share one dictionary, so a line without a column is usual.

**Fix.** A heading that starts like an absent `MIN`, `MAX` or `LEVELS` is an error. So is a valid dictionary with a spreadsheet's ending, if there is no `dictionary.tsv`. A column without an entry stops its scans if an unused line names it in another case or within a range.

**Cost.** A column whose name resembles an unrelated line's needs a line of its own. Other misspellings still pass.

**Test.** `a_dictionarys_bounds_are_not_lost_to_a_heading_or_a_name` in `crates/phenotypes`.

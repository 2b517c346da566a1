# A miswritten dictionary is ignored without a word

**Status.** Open for rarer slips: a name such as `bmi1-2` or `bmi1,bmi2`, a misspelt line beside a pattern that fits, or a misnamed file that also has a wrong heading.

**Found by.** An outside test of the input files.

**How it showed.** A BMI of 0 was analysed despite a bound of 10, with no notice. The dictionary had the heading `MINIMUM`, the name `bmi1-bmi2` or `BMI1`, or was saved as `dictionary.txt`.

**Cause.** Unknown headings, lines that fit no column, and other files were all passed over. Sites share one dictionary, so a line without a column is usual.

**Fix.** A usual synonym of an absent `MIN`, `MAX` or `LEVELS` is an error, as is a heading whose first word names an absent bound. So is a valid dictionary with a spreadsheet's ending, if there is no `dictionary.tsv`. A column without an entry stops its scans if an unused line or pattern names it in another case, or within a range.

Taking every heading that starts alike was built first, and refused a sound `LEVEL_OF_EVIDENCE`. Wider rules for names were not built, since they would refuse lines that are meant for other sites' columns.

**Cost.** A column whose name resembles an unrelated line's needs a line of its own.

**Test.** `a_dictionarys_bounds_are_not_lost_to_a_heading_or_a_name` in `crates/phenotypes`. `a_wider_pattern_does_not_hide_a_misspelt_line` is expected to fail.

## Known issue: Wrong answers, rank 30

**A misspelt line of the dictionary can be ignored, so that its bounds stop no value,** as `bmi1-2` is, or `BMI` beside a pattern that fits `bmi`.

**Meanwhile.** Give each column's exact name, or a pattern with `*`.

**Shown by.** `a_wider_pattern_does_not_hide_a_misspelt_line` in `crates/phenotypes`

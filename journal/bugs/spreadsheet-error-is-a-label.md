# A spreadsheet's error, or an accent's other encoding, is a label of its own

**Status.** Fixed.

**Found by.** An outside test of the tables.

**How it showed.** With `#DIV/0!` in a column of 0 and 1, `obese!=1` kept 1,507 people for 1,304. A filter on `rökare` missed 88 people whose accent was a separate character.

**Cause.** Any text that was no known code counted as a label, byte for byte.

**Fix.** Such errors are likely codes, which the site must declare. Labels are put in Unicode's composed form.

**Test.** `a_spreadsheets_error_is_no_label_until_it_is_declared` and `a_label_is_the_same_with_composed_and_decomposed_accents` in `crates/phenotypes`.

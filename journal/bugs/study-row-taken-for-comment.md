# A study's row that began with `#N/A` vanished

**Status.** Fixed.

**Found by.** An outside test of the clients and of input files.

**How it showed.** The study was submitted without that scan. The example in `study submit --help` was also rejected.

**Cause.** Every line that began with `#` was a comment. The example left a cell empty between spaces.

**Fix.** A spreadsheet's error is now refused as a name, and the example has `NA`.

**Test.** `a_spreadsheets_error_starts_no_comment` and `the_example_in_the_help_is_a_study`.

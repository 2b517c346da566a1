# A code in one file took the place of the other file's missing value

**Status.** Fixed.

**Found by.** An outside test of the clients.

**How it showed.** A column was `NA` for some people in `phenotypes.tsv`, and -999 for them in `covariates.tsv`. They were analysed with -999, and the rows were `OK`, with no notice.

**Cause.** Either file could give a person's value, and only the first file's codes were reported.

**Fix.** A number opposite a missing value is read as missing, with a notice, in two cases. The first is that it lies far from all other values, and is a common code or
three people have it. The second is that the files add nothing to each other but common codes, which chance would do less than once in 100 times. `recode.txt` overrides both. The codes of both
files are reported, and `cofit traits` and `cofit doctor` see the joined column.

**Cost.** A lone true value such as an age of 99 is left out, with the notice, if it is all that one file adds. A code among the true values [is still used](code-among-values-in-second-file.md) if the file also
adds other values. With under ten values in both files, codes are treated as in one file. A scan that began with such a code cannot be rerun, and must be submitted again.

**Test.** `test_a_code_in_the_covariate_file_does_not_replace_a_missing_value` in `tests/e2e/test_doubtful_phenotypes.py`, and the unit tests in `crates/phenotypes/src/table/shared_columns.rs`.

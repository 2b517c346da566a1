# `-0.0` is another label than `0`

**Status.** Fixed.

**Found by.** An outside test of the input files.

**How it showed.** `--keep-if statin=0` lost 570 of 1,987 people. Strata and categorical covariates are
affected too.

**Cause.** A label was the number printed with its sign.

**Fix.** Both zeros have the label `0`, in files, filters and `recode.txt`. Numeric columns keep their bits.

**Cost.** A site whose files were misread now has other columns, so its later scans may be held until a rebuild of the
history.

**Test.** `tests/e2e/test_doubtful_phenotypes.py::test_negative_zero_is_the_label_zero`.

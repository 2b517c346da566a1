# LDSC finds no rows in a quantitative trait's TSV

**Status.** Open.

**Found by.** An outside test of the exports.

**How it showed.** `munge_sumstats.py` drops every row that has `NA` in a column that it knows.

**Cause.** `N_CASES` is `NA` for a linear model.

**Fix.** None. The released layout has that column and that value, and scripts may read later columns by their place. A 0 would state a false count. The GWAS-SSF export has no such column.

**Test.** `test_a_quantitative_export_has_no_na_in_a_column_that_ldsc_reads` is expected to fail.

## Known issue: Smaller broken promises, rank 30

**LDSC finds no rows in a quantitative trait's TSV,** whose `N_CASES` is `NA`.

**Meanwhile.** Give it the GWAS-SSF export.

**Shown by.** `test_a_quantitative_export_has_no_na_in_a_column_that_ldsc_reads`

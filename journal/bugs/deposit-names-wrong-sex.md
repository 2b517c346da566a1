# A deposit names the wrong sex

**Status.** Open.

**Found by.** An outside test of the analyst's commands.

**How it showed.** With `--keep-if sex_mismatch=0`, the GWAS-SSF metadata called a scan of both sexes `F`, and one of men too. `sex!=0` called both sexes `M`.

**Cause.** `only_sex` in `crates/cofit` takes the first filter whose column has the word `sex`.

**Fix.** None has been tried in the program. A sex should be stated only for an equality on the column of sexes itself.

## Known issue: Wrong answers, rank 35

**GWAS-SSF metadata can name the wrong sex,** after a filter such as `sex_mismatch=0` or `sex!=0`. The rows are right.

**Meanwhile.** Check the line `sex` of each `-meta.yaml` before you deposit it.

**Shown by.** `test_a_deposit_of_both_sexes_names_neither`

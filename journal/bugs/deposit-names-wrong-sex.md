# A deposit names the wrong sex

**Status.** Fixed.

**Found by.** An outside test of the analyst's commands.

**How it showed.** With `--keep-if sex_mismatch=0`, the GWAS-SSF metadata called a scan of both sexes `F`, and one of men too. `sex!=0` called both sexes `M`.

**Cause.** `only_sex` in `crates/cofit` takes the first filter whose column has the word `sex`.

**Fix.** Only an equality on a column of sexes names one. Words such as `M` and names such as `sex_female` outrank `--male-code`, and a label such as 9 names none.

**Cost.** A scan with `sex!=1` has no `sex` in its metadata.

**Test.** `test_a_deposit_names_a_sex_only_if_the_scan_has_no_other`, and `only_an_equality_on_the_column_of_sexes_names_one` in `crates/cofit`.

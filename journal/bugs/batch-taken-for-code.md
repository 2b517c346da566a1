# A true batch was taken for a code, and two neighbouring codes for values

**Status.** Fixed. No release had the first.

**Found by.** An outside test of this release's fixes.

**How it showed.** One phenotype file gave batch 9 or 20 to 60 people who had `NA` in the other, and they were left out, with a notice about codes. Ages of 997 and 998, or of 999.9, were analysed with none.

**Cause.** [The rule for such codes](code-fills-missing-value.md) took 9 and any distant whole number for a code. It measured a code's distance from the other code too.

**Fix.** 9 is a value if the column has 8, and an unusual code is negative or at least 88. It need not be whole. Up to three suspected codes are measured only against the other values.

**Cost.** A batch with a distant name, such as 2024 after 1 to 8, is still left out, with the notice. `recode.txt` keeps it.

**Test.** `a_code_does_not_replace_the_other_files_missing_value` and `either_file_may_still_give_a_true_value` in `crates/phenotypes`.

# A true batch was taken for a code, and two neighbouring codes for values

**Status.** Fixed. No release had the first.

**Found by.** An outside test of this release's fixes.

**How it showed.** One phenotype file gave batch 9 or 20 to 60 people who had `NA` in the other, and they were left out, with a notice about codes. Ages of 997 and 998, or of 999.9, were analysed with none.

**Cause.** [The rule for such codes](code-fills-missing-value.md) took 9 and any distant whole number for a code. It measured a code's distance from the other code too.

**Fix.** 9 is a value if the column has 8, and an unusual code is negative or at least 77. It need not be whole. 77, and the two numbers before a common code, do not hide another code if they are far from the values that both files have.
A first version measured any three suspected codes only against the other values, and an outside test then lost batch 107 after 101 to 106.

**Cost.** A batch with a distant name, such as 2024 after 1 to 8 or 80 after 40, 50 and 60, is still left out, with the notice. `recode.txt` keeps it. A code of 9 on a scale of 1 to 8 fills the missing value.

**Test.** `a_code_does_not_replace_the_other_files_missing_value` and `either_file_may_still_give_a_true_value` in `crates/phenotypes`.

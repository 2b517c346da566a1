# A true label that both files have was dropped as a code

**Status.** Fixed.

**Found by.** An outside test of the clients.

**How it showed.** An array was coded 1 or -1 in both files. A second wave of people, who all had -1, was only in `covariates.tsv`. `N` was 1,351 instead of 1,470, with a notice of a code.
The bug came with [the rule for codes in a second file](code-fills-missing-value.md), and was never released.

**Cause.** The rule took the values that one file adds for independent draws, so many equal ones seemed too unlikely to be true.

**Fix.** In a column of at most 20 values, a number under 77 in size is a label if both files give it to somebody.

**Cost.** If both files use such a number as a code, it also fills the other's gaps, and is read as it would be in one file. Declare it in `recode.txt`.

**Test.** `either_file_may_still_give_a_true_value` in `crates/phenotypes/src/table/shared_columns.rs`.

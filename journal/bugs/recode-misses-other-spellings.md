# A code in another spelling is still ignored

**Status.** Fixed.

**Found by.** An outside test of the fixes to tables.

**How it showed.** `"Don't know"=NA` missed cells with a curly apostrophe, so 1,500 people were analysed for about 1,310. So did `övrigt` for `Övrigt`, `>=7`, `7+` and `6/7/8`. `Err:502` was a label.

**Cause.** The tests for idle rules and for a spreadsheet's errors did not know these forms.

**Fix.** They now stop the column's scans too.

**Test.** `a_code_in_another_spelling_is_not_ignored` in `crates/phenotypes`.

# An empty cell makes a phenotype the sex

**Status.** Fixed.

**Found by.** An outside test of the input files.

**How it showed.** pandas saved a `.psam` again, and wrote an unknown sex as an empty cell. Those people were used on X, with an `N_CALLED` of 2,000 for 1,900 and no notice.

**Cause.** Lines were split at runs of white space, so the next column moved up.

**Fix.** A line of a `.psam`, `.fam` or `.sample` is split at its tabs if they match the header's. Otherwise one with too few words is split at single tabs and spaces, if that gives a cell for each column.
An outside test passed the first fix, which only counted words, with a label that had a space. That fix also misread a `.fam` of five columns with a stray space, so a `.fam` now has as many columns as its longest line. Another test found that a stray tab could make the tabs match by chance, so words that fit win if the tabs would give another first id.

**Test.** `an_empty_cell_in_a_sidecar_file_shifts_no_column` and `spaces_and_stray_separators_in_a_sidecar_file_shift_no_column` in `crates/genotypes`.

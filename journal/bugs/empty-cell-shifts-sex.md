# An empty cell makes a phenotype the sex

**Status.** Fixed.

**Found by.** An outside test of the input files.

**How it showed.** pandas saved a `.psam` again, and wrote an unknown sex as an empty cell. Those people were used on X, with an `N_CALLED` of 2,000 for 1,900 and no notice.

**Cause.** Lines were split at runs of white space, so the next column moved up.

**Fix.** A line of a `.psam`, `.fam` or `.sample` that has too few cells is split at single tabs or spaces, if that gives one for each column.

**Test.** `an_empty_cell_in_a_sidecar_file_shifts_no_column` in `crates/genotypes`.

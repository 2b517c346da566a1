# A cut last value was used in the first file that a site read

**Status.** Fixed, where the cut leaves a trace.

**Found by.** A review of the limits of the fixes to input files.

**How it showed.** `172.5` was read as `17`, and every row of that trait was wrong. The same held for a new last value
in a file that never ends its last line.

**Cause.** [The check](file-cut-in-last-value.md) only compared a file with the one before it.

**Fix.** A new, open last line is now compared with its own column too. A scan waits if the last cell, apart from its
sign and the values of its digits, is the beginning of 20 others and equals none. It also waits if that cell is a whole
number that begins another, and all others are at least a quarter larger, as 11 is beside 30 to 120.

Requiring a last line break would stop sound files from editors and scripts, and dropping the last value would change
their rows. A cut that leaves a form and a size which the column has elsewhere is byte for byte an ordinary file, and is among [the faults without a
trace](faults-without-trace.md).

**Cost.** A sound file waits if it does not end its last line and its last cell is the only one of so short a form. If a
column has k such cells among n, that is k orders of its lines in n. Ending the line, or `cofit phenotypes confirm`,
ends the wait.

**Test.** `an_open_end_is_a_cut_in_a_first_file_if_no_other_cell_is_written_like_it` in
`crates/phenotypes/tests/files.rs`, and
`tests/e2e/test_doubtful_phenotypes.py::test_a_first_file_that_is_cut_in_its_last_value_is_waited_for`.

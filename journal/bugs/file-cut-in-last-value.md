# A file that is cut in its last value is used

**Status.** Fixed.

**Found by.** An outside test of the input files.

**How it showed.** `123.4` is read as `1`. A `.loco` file has the same fault.

**Cause.** A last line without a line break counted as whole.

**Fix.** Some programs never end the last line, so the site remembers how each file ended. A scan waits if the line is
open and its last cell has become shorter, or if that cell is new and the file used to end its last line. A needed line
of a `.loco` file must be ended, as REGENIE's are, or the scan fails. Gzipped files have a checksum, and are exempt. A
cut file that the site sees first has [its own check](first-file-cut-in-last-value.md).

**Cost.** A site that changes both its last line and its way of ending it must end the line, or run `cofit phenotypes
confirm` once.

**Test.** `tests/e2e/test_doubtful_phenotypes.py::test_a_file_that_is_cut_in_its_last_value_is_waited_for`,
`test_offsets_that_are_cut_in_their_last_value_are_not_used` beside it, and `crates/phenotypes/tests/files.rs`.

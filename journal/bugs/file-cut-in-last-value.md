# A file that is cut in its last value is used

**Status.** Open.

**Found by.** An outside test of the input files.

**How it showed.** `123.4` is read as `1`. A `.loco` file has the same fault.

**Cause.** A last line without a line break counts as whole. This comes from reading the code.

**Fix.** None yet. Proposed: wait for the line's end.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_phenotype_files.py::test_a_file_that_is_cut_in_its_last_value_is_not_used`,
which is expected to fail.

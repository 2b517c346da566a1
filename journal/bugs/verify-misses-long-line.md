# `verify` accepts a text export with a hidden row

**Status.** Open.

**Found by.** An outside test of access and exports.

**How it showed.** A line of exactly 16 MiB hides the next one from other readers.

**Cause.** A line that reaches the limit is read as two. This comes from reading the code.

**Fix.** None yet. Proposed: fail at the limit.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_verifying.py::test_a_row_that_is_joined_to_a_very_long_line_is_noticed`,
which is expected to fail.

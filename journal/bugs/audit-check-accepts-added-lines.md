# `audit check` accepts added lines

**Status.** Open.

**Found by.** An outside test of access and exports.

**How it showed.** Lines without a hash pass at the end of the log, or before a restart.

**Cause.** Any number of them is taken for the trace of a crash. This comes from reading the code.

**Fix.** None yet. Proposed: excuse one cut line only.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_verifying.py::test_lines_that_are_added_to_the_audit_log_are_found`, which
is expected to fail.

# One of two simultaneous amendments is lost

**Status.** Open.

**Found by.** An outside test of the operator's tools.

**How it showed.** Both commands succeed, so an analyst whose revocation was confirmed can keep access.

**Cause.** The charter is read before its lock is taken. This comes from reading the code.

**Fix.** None yet. Proposed: hold the lock from the read to the write.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_operator_commands.py::test_no_amendment_is_lost_among_simultaneous_ones`,
which is expected to fail.

# `skip_witnesses` gives rows up with no record

**Status.** Open.

**Found by.** An outside test of the ledger.

**How it showed.** An old ledger is served if only the skipped sites remember more. Some messages advise the
setting when the cause is another.

**Cause.** The setting needs no approver, and leaves no trace in the ledger. This comes from reading the code.

**Fix.** None yet. Proposed: treat it as an accepted loss.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_rollbacks.py::test_skipping_witnesses_does_not_serve_an_old_ledger`, which
is expected to fail.

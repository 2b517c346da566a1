# Rows are published after a confirmed cancel

**Status.** Open.

**Found by.** An outside test of access and exports.

**How it showed.** A few more batches can appear. Their rows are right.

**Cause.** A cancel does not revoke the scan's lease. This comes from reading the code.

**Fix.** None yet. Proposed: revoke it in the same commit.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_cancelling.py::test_no_row_is_published_after_a_confirmed_cancel`, which is
expected to fail.

# A returning site's proof of a loss is overwritten

**Status.** Open.

**Found by.** An outside test of the ledger.

**How it showed.** Once the old ledger has grown longer, a skipped site that returns takes its position, and
the loss is never noticed.

**Cause.** The coordinator shows its position before it has checked the site's. This comes from reading the
code.

**Fix.** None yet. Proposed: check the site's first report before showing it anything.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_rollbacks.py::test_a_skipped_witness_that_returns_reveals_the_rollback`,
which is expected to fail.

# A starting coordinator ignores the note of a rollback

**Status.** Open.

**Found by.** An outside test of the ledger.

**How it showed.** If the sites then lose their positions, a ledger that is known to be old is served.

**Cause.** The note is not read at start. This comes from reading the code.

**Fix.** None yet. Proposed: read it at start.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_rollbacks.py::test_a_noted_rollback_outlasts_the_sites_positions`, which is
expected to fail.

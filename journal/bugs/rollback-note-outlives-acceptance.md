# The note of a rollback can outlive its acceptance

**Status.** Open.

**Found by.** An outside test of the ledger.

**How it showed.** If the coordinator dies just after `accept-loss`, then `backup`, `check` and `doctor` fail
for ever.

**Cause.** Only the running coordinator that wrote the note removes it. This comes from reading the code.

**Fix.** None yet. Proposed: read the note at start, and record in it which loss it is about.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_rollbacks.py::test_the_note_of_a_rollback_goes_although_the_coordinator_dies_on_accepting`,
which is expected to fail.

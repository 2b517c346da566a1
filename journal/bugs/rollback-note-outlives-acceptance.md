# The note of a rollback can outlive its acceptance

**Status.** Fixed.

**Found by.** An outside test of the ledger.

**How it showed.** If the coordinator dies just after `accept-loss`, then `backup`, `check` and `doctor` fail
for ever.

**Cause.** Only the coordinator that had found the rollback removed the note, up to a second after the acceptance.

**Fix.** Every coordinator judges the note, and removes what is settled. See [the
rule](../witnesses.md#the-rule-for-evidence).

**Cost.** None.

**Test.** `tests/faults/test_rollbacks.py::test_a_starting_coordinator_removes_the_note_of_an_accepted_loss`.

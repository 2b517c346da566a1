# Backups drop the note of a rollback

**Status.** Open.

**Found by.** An outside test of the ledger.

**How it showed.** The backup of a ledger that is known to be old passes `ledger check`, and so does its
restore.

**Cause.** The note is not copied. This comes from reading the code.

**Fix.** None yet. Proposed: copy it.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_rollbacks.py::test_the_backup_of_a_rolled_back_ledger_does_not_pass_as_sound`, which
is expected to fail.

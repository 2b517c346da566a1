# A frozen coordinator blocks the others of an embedded ledger

**Status.** Open.

**Found by.** An outside test of faults and upkeep.

**How it showed.** It happens if its ledger helper is stopped within a commit.

**Cause.** The helper holds SQLite's write lock. This comes from reading the code.

**Fix.** None is known for the embedded ledger. SQLite's write lock belongs to the frozen process, and taking it away would let
that process finish its commit over another's. Killing the process is safe, but a coordinator cannot signal one in another
container, and should not kill what an operator has frozen. PostgreSQL ends such a transaction after 5 s.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_site_faults.py::test_a_coordinator_that_is_frozen_in_a_commit_does_not_block_the_other`,
which is expected to fail.

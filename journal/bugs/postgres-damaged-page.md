# A damaged PostgreSQL page defeats export, check, backup and repair

**Status.** Open.

**Found by.** An outside test of the ledger.

**How it showed.** With data checksums, one flipped bit makes all four say that "a commit may not be
replicated".

**Cause.** Any warning of the server is taken for a failure to replicate. This comes from reading the code.

**Fix.** None yet. Proposed: heed warnings only for commits, and read entry by entry after an error.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_ledger_damage.py::test_a_backup_copies_the_entries_beside_a_damaged_postgres_page`,
which is expected to fail.

# One unreadable page costs a whole scan and the backup

**Status.** Open.

**Found by.** An outside test of the ledger.

**How it showed.** With one zeroed page, a scan exports no rows and a backup copies nothing.

**Cause.** One statement reads many entries, and fails for all of them. This comes from reading the code.

**Fix.** None yet. Proposed: read entry by entry after an error.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_ledger_damage.py::test_a_backup_copies_the_entries_beside_a_zeroed_page`,
which is expected to fail.

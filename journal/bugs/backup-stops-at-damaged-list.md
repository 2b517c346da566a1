# A damaged list of variants stops every backup

**Status.** Open.

**Found by.** An outside test of the ledger.

**How it showed.** One flipped bit in a batch's list of variants makes a backup copy nothing.

**Cause.** The damaged batch claims another batch's variants in the copy. This comes from reading the code.

**Fix.** None yet. Proposed: make no claims for an unsound entry.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_ledger_damage.py::test_a_backup_copies_the_entries_beside_a_damaged_list_of_variants`,
which is expected to fail.

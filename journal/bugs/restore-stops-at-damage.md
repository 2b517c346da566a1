# `ledger restore` stops at the first damaged entry

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** With one flipped bit in a backup's first batch, a restore copied 12 of 35 entries. The
coordinator then advised accepting the loss, after which three complete scans exported no rows.

**Cause.** A restore appended entries one after the other, and a damaged one cannot be appended.

**Fix.** A restore copies every entry as it is, into either kind of ledger, and fails afterwards if one is
damaged.

**Cost.** On PostgreSQL the user must own the schema, as for a repair.

**Test.**
`tests/faults/test_ledger_damage.py::TestCopying::test_a_restore_copies_the_entries_after_a_damaged_one`.

# A damaged list of variants stops every backup

**Status.** Fixed.

**Found by.** An outside test of the ledger.

**How it showed.** One flipped bit in a batch's list of variants makes a backup copy nothing.

**Cause.** The damaged batch claimed another batch's variants in the copy, whose trigger then rejected the
sound batch.

**Fix.** In a copy, only a sound entry claims variants or keeps a key that another entry has too.

**Cost.** An unfinished scan with a damaged batch waits for a repair after a restore.

**Test.**
`tests/faults/test_ledger_damage.py::TestCopying::test_a_damaged_list_of_variants_costs_a_backup_one_entry`.

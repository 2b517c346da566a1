# `ledger restore` over a damaged ledger leaves the damage

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** The command succeeds, and the scan still lacks rows.

**Cause.** Only the newest entries were compared.

**Fix.** A restore reads the whole ledger back, and fails if it is not sound.

**Cost.** A restore reads the ledger once more. Not measured.

**Test.** `tests/faults/test_ledger_damage.py::TestCopying::test_a_restore_over_a_damaged_ledger_fails`.

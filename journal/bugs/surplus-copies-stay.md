# A keeper never deleted a surplus copy of rows

**Status.** Fixed.

**How it showed.** A keeper that returned after another site had replaced it kept a sixth copy, which counted towards its quota for ever.

**Cause.** A site could not tell whether a coordinator's word that others have the rows was true.

**Fix.** It deletes them against [five fresh receipts](../keepers.md#surplus-copies).

**Test.** `tests/faults/test_surplus.py`, and `cofit-simulation --surplus`.

# Accepting a loss made a damaged hash permanent

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** One bit of the newest entry's hash was flipped, and an approver ran `accept-loss` before the repair. No repair
could then mend the ledger, and no scan ran.

**Cause.** The acceptance was chained to the damaged hash.

**Fix.** A loss is not accepted while the newest entry has damage that a repair can mend without a backup. After worse damage it
still can be, since there may be no other way on, so try the repair first.

**Cost.** None.

**Test.** `tests/faults/test_ledger_damage.py::TestReading::test_a_loss_is_not_accepted_over_a_hash_that_a_repair_can_mend`.

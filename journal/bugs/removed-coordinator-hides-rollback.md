# Replacing a coordinator hides a rollback

**Status.** Open.

**Found by.** An outside test of the ledger.

**How it showed.** After `charter remove --coordinator`, an old backup is served although every site remembers
more.

**Cause.** Positions are dropped if their signer is not in the present charter. This comes from reading the
code.

**Fix.** None yet. Proposed: honour the keys of every edition unless they are revoked.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_rollbacks.py::test_replacing_a_coordinator_does_not_hide_a_rollback`, which
is expected to fail.

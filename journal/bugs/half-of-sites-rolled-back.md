# The ledger and half of the sites can go back together

**Status.** Open.

**Found by.** An outside test of the ledger.

**How it showed.** Exported rows of a scan were published again with other values.

**Cause.** Half of the sites suffice as witnesses, and clients remember no position. This comes from reading
the code.

**Fix.** None yet. Proposed: let clients remember and check the newest position that they saw.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_rollbacks.py::test_a_rollback_of_the_ledger_and_half_of_the_sites_is_noticed`, which
is expected to fail.

# The ledger and half of the sites can go back together

**Status.** Open.

**Found by.** An outside test of the ledger.

**How it showed.** Exported rows of a scan were published again with other values.

**Cause.** Half of the sites suffice as witnesses, and clients remembered no position.

**Fix.** In part. A client keeps the signed position at which it last read rows, and shows it on each connection, so the
old ledger is never served to that analyst, and then to nobody. Until such an analyst connects, no running process holds
any trace of the lost entries, so no rule can notice. See [the rule](../witnesses.md#the-rule-for-evidence).

**Cost.** One round trip for each connection and one small file for each export, which were not measured. Two messages
have changed.

**Test.**
`tests/faults/test_rollbacks.py::test_an_analyst_who_read_lost_rows_reveals_a_rollback_that_every_site_forgot`. What
remains is shown by `tests/known_issues/test_rollbacks.py`, which is expected to fail.

# A replicated ledger that is made afresh never gets a replica

**Status.** Open.

**Found by.** An outside test of the operator's tools.

**How it showed.** After a failover, an operator deleted all three data directories and Patroni's keys, but left `postgres.guard`. Two members
logged for ever that their copies were "dropped, after a later election", and no write was acknowledged.

**Cause.** Only the founder forgets the earlier ledger's term.

**Fix.** One was built and undone. A member forgot its term and its vote if its data directory was empty when Patroni started. An outside test then lost acknowledged commits in two ways,
with directories that were away for one start and returned without their terms. No release had that change. [Delete `postgres.guard` too](../../docs/ledger.md#making-a-ledger-afresh).

**Cost.** None.

**Test.** `tests/known_issues/test_replicated_ledger.py::test_a_ledger_that_is_made_afresh_beside_old_terms_gets_a_replica`, which is expected to fail.
`test_a_member_whose_log_is_away_keeps_its_term` in `tests/faults/test_ledger_guard.py` guards against the undone change.

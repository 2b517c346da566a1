# A replicated ledger that is made afresh never gets a replica

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** After a failover, an operator deleted all three data directories and Patroni's keys, but left `postgres.guard`. Two members
logged for ever that their copies were "dropped, after a later election", and no write was acknowledged.

**Cause.** Only the founder forgot the earlier ledger's term.

**Fix.** A member forgets its term and its vote if its data directory is empty when Patroni is started. It is then as it would be on a new disk, which
[the rule](../../docs/ledger-elections.md) allows between two runs of Patroni. It still follows nobody until it has learnt the terms of both others.

**Cost.** None. A member whose data directory is deleted while its Patroni runs must be restarted, as before.

**Test.** The case "in initdb" of `tests/faults/test_founding.py`, whose members have an earlier ledger's term.

# A coordinator that was cut off with a former primary denied published scans

**Status.** Fixed.

**Found by.** An outside test of the ledger.

**How it showed.** After an asynchronous failover, the coordinator on the old primary heard no site. It showed a complete scan as running, exported no rows with
exit 0, and said that another scan did not exist. An analyst who had seen them was told to accept a loss.

**Cause.** A commit was taken for proof of being the primary, which holds only with synchronous replication. Coordinators that had once shared a database were
exempt from every other check. For the others, that check rested on heartbeats and on a new leader's waiting for six seconds.

**Fix.** If the charter has several coordinators, each asks the sites after a request has arrived, as Raft's read index does. A leader needs half of them to still
follow its term. Any other coordinator needs more than half, and waits until their best log is published in its own database. The same round precedes the
verdict that the ledger was rolled back. The commits, the timers and the wait at a takeover are deleted.

**Options that failed.** Requiring heartbeats from half of the sites is not enough: a leader publishes with seven of 14, while a stale coordinator hears the other seven.

**Cost.** With several coordinators, a request takes a round trip to the sites, and adds a line to each audit log. Simultaneous requests share one round, and pages of
rows need none. Nothing is answered while most sites are away or, having restarted, do not count yet. `cofit doctor` and `cofit_ledger_ok` show that.
[A charter's only coordinator](replaced-coordinator-denies-scans.md) asks less often. Giving several the same rule was rejected: one that is cut off would serve an analyst whom another has revoked.

**Test.** `tests/faults/test_former_primary.py`, and the simulation with `--former-primary`. Its first 300 schedules pass, and 24 of the first 48 fail without the round.

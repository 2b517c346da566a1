# A coordinator beside a replaced primary gave stale answers

**Status.** Fixed.

**Found by.** An outside test of scans under load and faults.

**How it showed.** In a split network, with the former primary's Patroni paused, `scan list` lacked an accepted scan and `scan
status` called a complete scan cancelled, for as long as the split lasted.

**Cause.** A coordinator committed a write before an answer only if the ledger's head had moved, and a former primary's head never
moves.

**Fix.** With several coordinators on PostgreSQL, every request about the present state first commits a write, as exports did
already. That failed with asynchronous replication, so [the sites are now asked instead](former-primary-denies-scans.md).

**Cost.** One commit for each such request. Lists and statuses are then unavailable while the ledger waits for a replica.

**Test.** `tests/faults/test_former_primary.py`.

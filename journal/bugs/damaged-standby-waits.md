# A standby's damaged database is not refilled before it takes over

**Status.** Open.

**Found by.** An outside test of the ledger.

**How it showed.** `cofit doctor` kept failing at a standby with one flipped bit, and said that a running coordinator refills the database. Nothing is lost, and nothing wrong is served.

**Cause.** The whole check and the refill run only while a coordinator serves.

**Fix.** The advice now says when a standby is refilled. We did not try to heal it earlier, since its database may hold the only copy of [another history](standbys-history-cannot-be-kept.md).

**Test.** `test_a_standby_heals_its_damaged_database` is expected to fail.

## Known issue: The ledger, rank 60

**A standby's damaged database is refilled only when it takes over.** `cofit doctor` fails there until then.

**Meanwhile.** Stop the standby, move its database away, and start it.

**Shown by.** `test_a_standby_heals_its_damaged_database`

# No replica streamed from a host that also had an IPv6 address

**Status.** Fixed.

**Found by.** An outside test of this release's fixes.

**How it showed.** With such names in `--hosts`, a primary was elected, but no commit was ever acknowledged. No release
had this bug.

**Cause.** The guard tied a replica to the first address of the primary's name, at which PostgreSQL did not listen.

**Fix.** It takes the first address that accepts a connection.

**Cost.** One more connection whenever a replica takes a new primary.

**Test.** `test_a_replica_is_given_the_address_at_which_the_primary_listens` in `tests/faults/test_ledger_guard.py`.

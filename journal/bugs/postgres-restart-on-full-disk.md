# A coordinator that restarts while PostgreSQL's disk is full serves nothing

**Status.** Fixed.

**Found by.** [The fix for the embedded ledger](restart-on-full-disk.md).

**How it showed.** Nothing is served until there is room. The test fills the tables' disk while an old snapshot, such as a
long dump's, keeps PostgreSQL from reusing room. The running coordinator still serves, and a restarted one does not.

**Cause.** Only a committed write shows that a server has not been replaced, and a full disk allows none.

**Fix.** [The sites now rule out a former primary](former-primary-denies-scans.md), so a full database is read without a commit, as the embedded one already was.

**Cost.** On a full disk, a read can see a commit that no replica has yet. If a failover loses that, the sites refill it. PostgreSQL itself stops if the disk of its write-ahead log is full.

**Test.** `tests/faults/test_full_ledger.py::test_a_coordinator_that_restarts_on_a_full_postgres_serves_results`.

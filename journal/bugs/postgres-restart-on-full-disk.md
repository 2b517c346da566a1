# A coordinator that restarts while PostgreSQL's disk is full serves nothing

**Status.** Open.

**Found by.** [The fix for the embedded ledger](restart-on-full-disk.md).

**How it showed.** Nothing is served until there is room. The test fills the tables' disk while an old snapshot, such as a
long dump's, keeps PostgreSQL from reusing room. The running coordinator still serves, and a restarted one does not.

**Cause.** Only a committed write shows that a server has not been replaced, and a full disk allows none.

**Fix.** None is known that still rules out [a former primary](former-primary-answers.md).

**Cost.** None so far.

**Test.** `tests/known_issues/test_serving.py::test_a_coordinator_that_restarts_on_a_full_postgres_serves_results`.

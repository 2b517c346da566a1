# A damaged page on the primary keeps an emptied member from returning

**Status.** Open.

**Found by.** An outside test of the operator's tools.

**How it showed.** One bit was flipped on the replicated ledger's primary, in a page of the database `template0`. A member that
was then emptied was still empty after 150 s, and was ready after 26 s without the damage. `ledger check`, `ledger repair` and
`doctor` passed. The guard's `status` said only that the member's disk was empty, and only Patroni's log had `checksum
verification failed`. No row was lost, but the ledger cannot afford to lose another member meanwhile.

**Cause.** The guard copies only the primary, with `pg_basebackup`, which verifies every page of every database. No check reads
the pages outside the ledger's tables.

**Fix.** None has been tried. A copy without verification would spread the damage, and a copy of the other replica would need a
new argument that [elections](../../docs/ledger-elections.md) keep every commit. A switchover may cure it, which has not been
tried either.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_replicated_ledger.py::test_an_emptied_member_returns_although_an_unused_page_of_the_primary_is_damaged`,
which is expected to fail.

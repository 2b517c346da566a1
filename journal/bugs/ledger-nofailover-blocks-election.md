# A member with the tag `nofailover` blocked every election

**Status.** Fixed.

**Found by.** An outside test of this release's fixes.

**How it showed.** Under the production settings, that member had the latest log when the primary lost its disk. After
three minutes there was still no primary. Nothing was lost, and no release had this bug.

**Cause.** The guard lets only the latest log lead, and Patroni never proposes such a member.

**Fix.** The guard refuses to run with `nofailover` or a `failover_priority` of 0, and says why.

**Cost.** No member can be kept from leading.

**Test.** `test_a_member_that_patroni_would_never_propose_is_refused` in `tests/faults/test_ledger_guard.py`.

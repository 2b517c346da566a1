# After most nodes restart, one lost site blocks all results

**Status.** Open for up to six sites. Larger consortia now restart without some, such as two of 14, which `tests/faults/test_keepers.py` tests.

**Found by.** An outside test of faults and upkeep.

**How it showed.** Nothing is served until it is back.

**Cause.** That site may be the only one that remembers the newest entries. This comes from reading the code.

**Fix.** None can keep the tolerance of lost disks. Of six sites, three publish an entry. Two of them and the coordinator may return on old disks, while the third stays away.
Every node that is present then has exactly the state that it would have if the entry had never been made. Of three sites, two publish, one is old and one is away, with the same result.

So a rule that starts without the last site also starts after that rollback. We considered serving only complete scans then, since those cannot change. But the lost entry may be a revocation, and the
coordinator's charter may be as old as its disk, so it would give them to a revoked analyst. This was ruled out on paper.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_serving.py::test_results_are_served_after_a_power_cut_that_one_site_does_not_survive`,
which is expected to fail.

**It also failed a test once.** `test_a_status_does_not_name_a_fault_of_the_ledger_that_has_passed` restarts three sites and two coordinators, and killed one of each within 0.6 s
of their connecting. By the audit logs, the coordinators were still competing for the lead, so probably no site had caught up, and the next election needed all three.
An answer to `scan list` had not ruled that out. Such an answer now [needs a round of the sites](former-primary-denies-scans.md), so the test is as it was.
Its error also misled, since it named all three sites as awaited although two were connected.

## Known issue: The ledger, rank 10

**After all of six or fewer sites restart, one that stays away blocks all results.** Of 14 sites, [two may stay away](../../docs/protocol.md#the-ledgers-log).

**Meanwhile.** Use `skip_witnesses`, which ends the unfinished scans and records a possible loss. Each site then confirms its withdrawal list.

**Shown by.** `test_results_are_served_after_a_power_cut_that_one_site_does_not_survive`

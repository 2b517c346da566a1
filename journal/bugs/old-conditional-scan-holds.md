# A conditional scan of an earlier list holds scans after every withdrawal

**Status.** Open.

**Found by.** An outside test of analyses while the data change.

**How it showed.** After `--stepwise`, a longer list and one withdrawal, the pair check held the same trait and an unrelated one. Its message advised a rebuild, but two rebuilds changed nothing.

**Cause.** A rebuild [cannot recompute that scan's people](rebuild-forgets-people.md). Its entry keeps the first digest, which differs from later scans' at just the site of the withdrawal.

**Fix.** None yet. Besides keeping the people, a rebuild must find the conditioning variant in the new list.

**Test.** `test_a_rebuild_settles_a_withdrawal_despite_a_conditional_scan_of_an_old_list` is expected to fail.

# A conditional scan of an earlier list holds scans after every withdrawal

**Status.** Fixed.

**Found by.** An outside test of analyses while the data change.

**How it showed.** After `--stepwise`, a longer list and one withdrawal, the pair check held the same trait and an unrelated one. Its message advised a rebuild, but two rebuilds changed nothing.

**Cause.** A rebuild [cannot recompute that scan's people](rebuild-forgets-people.md). Its entry keeps the first digest, which differs from later scans' at just the site of the withdrawal.

**Fix.** A rebuild computes that scan's other columns without the variant.

**Cost.** A step that conditions on such a variant again, after a new list and a withdrawal, still needs an approval.

**Test.** `test_a_rebuild_settles_a_withdrawal_despite_a_conditional_scan_of_an_old_list`.

# A site on an old disk did not take up the editions that it had signed

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** With every node up, scans ended as incomplete until the site accepted again.

**Cause.** The gateway ignored its own endorsement in the chain that it was shown.

**Fix.** It adopts an edition that its own key has signed, if half of the sites have besides. Its key alone is not enough, or a thief could
set the site's rules.

**Cost.** A site that cannot connect on its old charter still needs its operator.

**Test.** `test_acceptances_on_different_days_add_up_and_outlive_a_disk` in `tests/operating/test_charter_history.py`.

# A site that restarts often is lost instead of one that hangs

**Status.** Open.

**Found by.** The fix for [the site timeout](site-timeout-counts-other-work.md).

**How it showed.** It takes five or more restarts, each within a timeout of the last. The reason then blames the
site that restarts.

**Cause.** Between another site's restarts, [a hang cannot be told from a slow
round](../site-timeout.md#lost-time).

**Fix.** None yet.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_site_faults.py::test_a_hung_site_is_lost_before_one_that_restarts`, which is
expected to fail.

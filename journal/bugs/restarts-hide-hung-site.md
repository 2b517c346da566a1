# A site that restarts often is lost instead of one that hangs

**Status.** Fixed.

**Found by.** The fix for [the site timeout](site-timeout-counts-other-work.md).

**How it showed.** It takes five or more restarts, each within a timeout of the last. The reason then blames the
site that restarts.

**Cause.** Between another site's restarts, [a hang cannot be told from a slow
round](../site-timeout.md#lost-time).

**Fix.** A gateway reports when its workers have an overdue request and answer none. That is a
[lasting debt](../site-timeout.md#lasting-debts), which another site's restart does not cancel.

**Cost.** One message when the workers fall silent, and one when they answer. A gateway that hangs in a read of its own is only named in the reason.

**Test.** `tests/faults/test_lost_time.py::test_a_hung_site_is_lost_before_one_that_restarts`.

# A site's hang during another coordinator's admission goes unseen

**Status.** Fixed.

**Found by.** The fix for [the site timeout](site-timeout-counts-other-work.md).

**How it showed.** A scan that waits for that admission does not count the hang towards its timeout. In the test
it is still queued after ten timeouts, and its status gives no reason.

**Cause.** A coordinator knows only the replies that it awaits itself, so it sees absences there, and not
silences.

**Fix.** The waiting scan reads the silence that the other scan's driver has recorded, as a
[lasting debt](../site-timeout.md#lasting-debts).

**Cost.** The count starts up to 11 s late, and starts again if the other scan ends first.

**Test.** `a_site_that_hangs_in_another_coordinators_admission_times_out` in `testing/attacks`.

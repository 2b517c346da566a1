# A site's hang during another coordinator's admission goes unseen

**Status.** Open.

**Found by.** The fix for [the site timeout](site-timeout-counts-other-work.md).

**How it showed.** A scan that waits for that admission does not count the hang towards its timeout. In the test
it is still queued after ten timeouts, and its status gives no reason.

**Cause.** A coordinator knows only the replies that it awaits itself, so it sees absences there, and not
silences.

**Fix.** None yet.

**Cost.** None so far, since nothing has changed.

**Test.** `a_site_that_hangs_in_another_coordinators_admission_times_out` in `testing/attacks`.
With one coordinator the same hang ends the scan.

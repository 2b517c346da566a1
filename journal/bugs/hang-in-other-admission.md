# A site's hang during another coordinator's admission goes unseen

**Status.** Open.

**Found by.** The fix for [the site timeout](site-timeout-counts-other-work.md).

**How it showed.** A scan that waits for that admission does not count the hang towards its timeout. This was
found by reading.

**Cause.** A coordinator knows only the replies that it awaits itself, so it sees absences there, and not
silences.

**Fix.** None yet.

**Cost.** None so far, since nothing has changed.

**Test.** None. It needs two coordinators that each run one chosen scan, and a hang within an admission. It has
no test yet.

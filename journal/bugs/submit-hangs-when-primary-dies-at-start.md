# A submission can hang if a primary gateway dies as the coordinator starts

**Status.** Open.

**Found by.** Runs of the standby gateway's fault tests.

**How it showed.** In 2 of 10 runs, `cofit scan submit` did not return within 25 seconds.

**Cause.** It is not known.

**Fix.** None yet.

**Cost.** None so far.

## Known issue: Hangs and dead ends, rank 65

**`cofit scan submit` can hang for over 25 seconds** if a site's primary gateway dies just as the coordinator starts.

**Meanwhile.** Start the primary again, and look at `cofit scan list` before you submit a second time.

**Shown by.** none yet

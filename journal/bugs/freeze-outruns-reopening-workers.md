# A freeze takes the old store's description while the workers reopen a new one

**Status.** Fixed.

**Found by.** The suite, once.

**How it showed.** Just after `cofit import`, a freeze said that the site still had the old list. The log has both workers leaving 2 ms earlier.

**Cause.** If the last worker left between the wait for workers and their check, nobody was asked, and the known manifest passed.

**Fix.** The check starts again unless workers that can read everything are still there.

**Test.** `test_every_site_must_have_the_lists_new_frequencies` met the race. No test forces it.

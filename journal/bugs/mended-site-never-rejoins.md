# A site that was lost for declining never rejoined

**Status.** Fixed.

**Found by.** An outside test of scheduling.

**How it showed.** A phenotype file was away for longer than the timeout, and came back early in a reduced scan. None of its 112,533 estimates had that site's group.

**Cause.** Such a site looks ready, and a site that was lost while it looked ready rejoined only after an absence.

**Fix.** It is asked again after the usual growing delay. That delay starts only once the scan has advanced without the site, so the trials cannot keep a long plan from finishing.

**Cost.** Each trial restarts the reduced scan's unfinished jobs. From the seventh on, they are 34 minutes apart.

**Test.** `test_a_site_that_was_lost_for_declining_rejoins_once_it_is_mended` and `a_site_that_was_lost_for_declining_is_asked_again_ever_more_rarely`.

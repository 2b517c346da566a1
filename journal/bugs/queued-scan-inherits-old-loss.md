# A queued scan inherits an old loss, and loses a sound site early

**Status.** Fixed.

**Found by.** An outside test of [the timeout of queued scans](queued-scans-have-no-timeout.md), which caused it. No release had it.

**How it showed.** A `reduce` scan went on without a site whose reads hung, and the site recovered. A later scan waited for
a slot, and got it while that gateway restarted for 6 s. It ended `incomplete`, although its timeout was 40 s.

**Cause.** The first scan kept recording its loss, and the queued scan was charged as if that fault still lasted.

**Fix.** Once a `reduce` scan's wait has reached its timeout, the scans behind it are charged no more than the time for
which the site has now been continuously not ready.

**Cost.** If a site is connected but stays hung, a scan that was queued behind reduced scans waits out its own timeout.

**Test.** `an_old_loss_counts_only_for_as_long_as_the_site_is_now_away` in `crates/coordinator/src/queued_scans.rs`.
It tests the rule. The whole case needs the right to mount, and is not in CI.

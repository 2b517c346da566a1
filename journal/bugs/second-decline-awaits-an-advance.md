# A site that declined twice was not asked again while the rerun stood still

**Status.** Fixed.

**Found by.** One failure of `test_a_site_that_was_lost_for_declining_rejoins_once_it_is_mended` under load.

**How it showed.** The site was asked again just before it was mended, and then never, since the test holds back the rerun's further rows.

**Cause.** After every decline, the delay before the site rejoins began only with the rerun's next advance.

**Fix.** Only the first delay waits for that. The later ones grow fourfold, which leaves the rerun its time.

**Cost.** A rerun whose plan takes minutes is interrupted a few more times.

**Test.** `a_site_that_declines_again_is_asked_again_although_the_others_are_stalled` in `crates/coordinator`.

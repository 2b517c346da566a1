# A forgotten `skip_witnesses` ended the unfinished scans at a restart

**Status.** Fixed.

**Found by.** An outside test of this release's fixes.

**How it showed.** The skipped site was sound, and connected two seconds after the others. A loss was recorded, and the unfinished
scan failed for good.

**Cause.** The fix for rollbacks recorded the possible loss as soon as the other sites had reported.

**Fix.** The coordinator first waits 30 seconds for the skipped sites. One that takes longer still causes it, so the setting must
be taken out again, as the guides say.

**Cost.** A start that needs the setting takes 30 seconds longer.

**Test.** `test_a_skipped_site_that_is_only_a_little_late_causes_no_loss` in `tests/faults/test_rollbacks.py`.

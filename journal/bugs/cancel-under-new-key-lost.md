# A cancel under a new key never reached the sites

**Status.** Fixed.

**Found by.** An outside test of this release's fixes.

**How it showed.** The owner rotated her key, and cancelled before the sites had accepted that. The coordinator's
operator could later revive the scan, with an approver whom no site knew.

**Cause.** A cancel was shown once, to the connected sites, and a site dropped one whose key it did not know.

**Fix.** On each link the coordinator shows the latest cancel or resume of every scan that could still run. A site
connects again when it accepts an edition.

**Cost.** Each new link carries one message for each such scan. The time was not measured.

**Test.** `test_a_cancel_under_a_new_key_reaches_a_site_once_it_accepts_that_key` in `tests/e2e/test_cancel.py`.

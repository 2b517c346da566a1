# A restart after a second unfinished rotation stops scans

**Status.** Open.

**Found by.** An outside test of this release's fixes.

**How it showed.** A site rotated twice before another had accepted either edition. Once its gateway restarted, scans
ended `incomplete` until that site accepted.

**Cause.** It is a case of [a restart during a rotation](restart-during-rotation.md). The attempt to fix that kept one
former key, and this needs two.

**Fix.** None yet. That attempt was undone, and a later one must keep every key that is still in use.

**Cost.** None so far, since nothing has changed.

**Test.** That of the general case,
`tests/known_issues/test_stuck_scans.py::test_a_gateway_may_restart_before_every_site_has_accepted_its_new_key`, which
is expected to fail.

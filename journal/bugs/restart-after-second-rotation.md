# A restart after a second unfinished rotation stopped scans

**Status.** Fixed.

**Found by.** An outside test of this release's fixes.

**How it showed.** A site rotated twice before another had accepted either edition. Once its gateway restarted, scans
ended `incomplete` until that site accepted.

**Cause.** It is a case of [a restart during a rotation](restart-during-rotation.md). The first attempt to fix that kept
the previous key, which need not be the one in use.

**Fix.** The node keeps the key that it uses, and encrypts it again for each new one.

**Cost.** None.

**Test.**
`tests/operating/test_unfinished_rotations.py::test_a_node_may_restart_before_every_site_has_accepted_its_new_key`.

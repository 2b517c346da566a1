# A coordinator went back to its retired key at every start

**Status.** Fixed.

**Found by.** An outside test of this release's fixes.

**How it showed.** Long after a rotation, `scan wait` and `scan status` failed with "wrong key" at each restart of the
coordinator. With a ledger that was restored from before the rotation, it kept the retired key for good, and no site
connected.

**Cause.** It chose its key by its charter file, which does not hold the sites' endorsements, so every site seemed not
to have accepted.

**Fix.** The first attempt to fix [a restart during a rotation](restart-during-rotation.md) was undone. A key's file
holds no former secret key.

**Cost.** None, since that bug has been fixed in another way. No release had this one.

**Test.**
`tests/operating/test_finished_rotations.py::test_a_restarted_or_restored_coordinator_never_uses_its_retired_key`.

# A coordinator that went back to the middle of a rotation kept its retired key

**Status.** Fixed. It came with the fix for [a restart during a rotation](restart-during-rotation.md), and no release
had it.

**Found by.** An outside test of this release's fixes.

**How it showed.** Its folder and its ledger were restored from a backup made during the rotation. Every site and
analyst then refused its key for good, and the rollback was never named.

**Cause.** Only a node that dials noticed that its old key was turned away.

**Fix.** A coordinator notices it too. Either kind of node switches once its old key has been refused for five seconds,
with no link in between.

**Cost.** A peer that refuses has not shown who it is. So anybody who can reach an idle coordinator that has restarted
during its rotation can make it switch early, which every restart used to do.

**Test.**
`tests/operating/test_unfinished_rotations.py::test_a_coordinator_that_goes_back_to_the_middle_of_a_rotation_takes_its_new_key`.

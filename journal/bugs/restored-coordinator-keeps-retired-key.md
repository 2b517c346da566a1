# A coordinator that went back to the middle of a rotation kept its retired key

**Status.** Fixed. It came with the fix for [a restart during a rotation](restart-during-rotation.md), and no release
had it.

**Found by.** Two outside tests of this release's fixes.

**How it showed.** Its folder and its ledger were restored from a backup made during the rotation. Every site and
analyst then refused its key for good, and the rollback was never named. After a first fix that still happened while one
analyst kept connecting.

**Cause.** Only a node that dials noticed that its old key was turned away. The first fix let any link excuse the
refusals.

**Fix.** A coordinator switches if its old key has been refused for five seconds, and no site has connected since it
started.

**Cost.** If one site on an old disk connects in those seconds, the file that the log names must be deleted by hand.

**Test.**
`tests/operating/test_unfinished_rotations.py::test_a_coordinator_that_goes_back_to_the_middle_of_a_rotation_takes_its_new_key`.

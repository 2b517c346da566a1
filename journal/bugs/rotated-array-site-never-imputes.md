# An array site that had rotated its key never recovered from an emptied disk

**Status.** Fixed.

**Found by.** An outside test of this release's fixes.

**How it showed.** Its gateway asked the custodian for the model for ever, and every scan waited for it.

**Cause.** The evidence that the rotation had finished was lost with `state_dir`, so the gateway started with its
retired key, which the custodian refused. Only a coordinator's refusal made it switch, and it imputes before it dials
a coordinator.

**Fix.** The first attempt to fix [a restart during a rotation](restart-during-rotation.md) was undone. A key's file
holds no former secret key.

**Cost.** None, since that bug has been fixed in another way. No release had this one.

**Test.**
`tests/operating/test_finished_rotations.py::test_an_array_site_that_has_rotated_imputes_again_after_it_loses_its_state`.

# A gateway that restarts during its key's rotation stops scans

**Status.** Open.

**Found by.** An outside test of faults and upkeep.

**How it showed.** They wait until the last site accepts the new key.

**Cause.** The earlier key is only in memory once the new file is in place. A coordinator has the same fault.

**Fix.** None yet. One attempt was made and undone. `cofit key rotate` kept the replaced secret key in the new file,
and a node started with it if its own files did not show that every site had accepted. But those files often lack the
acceptances of a finished rotation. So [a coordinator went back to its retired
key](coordinator-returns-to-retired-key.md), and [an array site never imputed
again](rotated-array-site-never-imputes.md). Its way out [made a later rotation switch too
early](early-refusal-spoils-rotation.md), and it [missed a second rotation](restart-after-second-rotation.md). A sound
fix would start with the new key, and go back only while a coordinator shows that the rotation is unfinished.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_stuck_scans.py::test_a_gateway_may_restart_before_every_site_has_accepted_its_new_key`, which
is expected to fail.

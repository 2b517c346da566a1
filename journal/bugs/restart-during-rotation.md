# A gateway that restarted during its key's rotation stopped scans

**Status.** Fixed.

**Found by.** An outside test of faults and upkeep.

**How it showed.** They waited until the last site accepted the new key.

**Cause.** The earlier key was only in memory once the new file was in place. A coordinator had the same fault.

**Fix.** A running node that finds a new key which it may not use yet writes the old one to a file, encrypted under the
new one, and starts with it. It deletes the file before it switches. Other nodes accept the old key until the new one
has signed an edition, so the file exists only while its key is good. If it has come back with an old disk, or its key
was revoked meanwhile, five seconds of refusals make the node switch.
A first attempt kept the old key in the new key's file for good, and was undone: [a coordinator went back to its
retired key](coordinator-returns-to-retired-key.md), [an array site never imputed
again](rotated-array-site-never-imputes.md), and [a later rotation switched too
early](early-refusal-spoils-rotation.md). Their tests still pass.

**Cost.** A restart no longer forces a switch. Revoking the old key does, and so does deleting the file, which the log
names.

**Test.** `tests/operating/test_unfinished_rotations.py`.

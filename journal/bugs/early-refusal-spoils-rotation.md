# One refusal of a key made a later rotation switch too early

**Status.** Fixed.

**Found by.** An outside test of this release's fixes.

**How it showed.** A gateway was started just before the coordinator had the edition with its key. When it later
rotated, it switched although a site had yet to accept, and scans ended `incomplete`.

**Cause.** The gateway remembered for good that a coordinator had turned its key away, and took that to mean that the
key was retired.

**Fix.** The attempt to fix [a restart during a rotation](restart-during-rotation.md) was undone, so refusals no
longer affect the choice of key.

**Cost.** That bug is open again. No release had this one.

**Test.**
`tests/operating/test_finished_rotations.py::test_an_earlier_refusal_does_not_make_a_gateway_switch_too_early`.

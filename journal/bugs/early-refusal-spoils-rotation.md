# One refusal of a key made a later rotation switch too early

**Status.** Fixed.

**Found by.** An outside test of this release's fixes.

**How it showed.** A gateway was started just before the coordinator had the edition with its key. When it later
rotated, it switched although a site had yet to accept, and scans ended `incomplete`.

**Cause.** The gateway remembered for good that a coordinator had turned its key away, and took that to mean that the
key was retired.

**Fix.** The first attempt to fix [a restart during a rotation](restart-during-rotation.md) was undone. A refusal
now counts only against a key that the process took from the copy of an unfinished rotation.

**Cost.** None, since that bug has been fixed in another way. No release had this one.

**Test.**
`tests/operating/test_finished_rotations.py::test_an_earlier_refusal_does_not_make_a_gateway_switch_too_early`.

# A stranger's refusals made a coordinator switch keys

**Status.** Fixed. It came with [an earlier fix](restored-coordinator-keeps-retired-key.md), and no release had it.

**Found by.** An outside test of this release's fixes.

**How it showed.** Two refused handshakes made a coordinator that had restarted during its rotation take the new key,
even one that the charter did not list yet.

**Cause.** A peer that refuses has not shown who it is, and the sites' open links did not count against that.

**Fix.** Refusals count only while no site has connected since the start, and only for a new key that the charter lists.

**Cost.** None.

**Test.** `tests/operating/test_unfinished_rotations.py::test_a_strangers_refusals_do_not_make_a_coordinator_switch`.

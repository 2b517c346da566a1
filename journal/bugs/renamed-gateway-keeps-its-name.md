# A running gateway kept its name after the charter had changed it

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** `cofit freeze` failed with "a site was lost" until that gateway was restarted, although the guide
asks for no restart.

**Cause.** A gateway reads its name once, and its history and its jobs hold it.

**Fix.** A gateway that accepts another name starts again by itself, in the same process.

**Cost.** That of a restart.

**Test.** `tests/operating/test_unfinished_rotations.py::test_a_renamed_site_needs_no_restart_and_can_rotate_its_key`.

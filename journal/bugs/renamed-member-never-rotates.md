# A renamed site or coordinator never finished a key rotation

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** It kept its old key, which also stayed good for a thief, and its log said that the charter lacked the
new one. A restart used to end that, but not once [the old key outlived restarts](restart-during-rotation.md).

**Cause.** The node compared the new key's holder with the name under which the old key was first listed.

**Fix.** It compares the last edition that lists the old key with the first that lists the new one, or else their
present users.

**Cost.** None.

**Test.** `test_a_renamed_coordinator_finishes_a_rotation` and
`test_a_renamed_site_needs_no_restart_and_can_rotate_its_key` in `tests/operating/test_unfinished_rotations.py`.

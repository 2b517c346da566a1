# A key that is installed while its node is stopped is used at once

**Status.** Open.

**Found by.** The fix for [a restart during a rotation](restart-during-rotation.md).

**How it showed.** Scans wait until the last site accepts the new key. The same happens if the node is stopped within
0.2 s of the change, or loses `history_dir` during the rotation.

**Cause.** The old secret key is then nowhere.

**Fix.** Keeping it in the new key's file was tried, and undone for three worse bugs, which that page names.

**Cost.** None.

**Test.** `tests/known_issues/test_stuck_scans.py::test_a_stopped_gateway_may_get_a_key_that_a_site_has_yet_to_accept`,
which is expected to fail.

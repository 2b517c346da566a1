# A key that was installed while its node was stopped was used at once

**Status.** Fixed.

**Found by.** The fix for [a restart during a rotation](restart-during-rotation.md).

**How it showed.** Scans wait until the last site accepts the new key. The same happens if the node is stopped within
0.2 s of the change, or loses `history_dir` during the rotation.

**Cause.** The old secret key is then nowhere.

**Fix.** `cofit key rotate` has both keys, so it leaves the old one beside its file, encrypted under the new one. The node takes that copy over, and deletes it when it switches.
Keeping it in the new key's file was tried, and undone for three worse bugs, which that page names. A standing copy under the long-term secret lost, since
every earlier key file could open it.

**Cost.** One more small file, which an analyst deletes by hand. A key that was rotated on another machine, or a `history_dir` that is lost during the rotation, still leaves no old key.

**Test.** `test_a_stopped_node_may_get_a_key_that_a_site_has_yet_to_accept`.

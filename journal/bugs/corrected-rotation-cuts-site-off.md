# Correcting a mistaken rotation cut the site off

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** After a second `charter rotate`, every scan stopped until all sites had accepted.

**Cause.** Only the last former key counted as retiring, although it had never been used.

**Fix.** Keys are retiring back to the newest one that was in use.

**Cost.** The mistaken key also works until the right one is in use.

**Test.** `test_a_corrected_rotation_leaves_the_key_in_use` in `tests/operating/test_charter_history.py`.

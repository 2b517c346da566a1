# A replaced key can work for longer than it should

**Status.** Open.

**Found by.** A review of this release's fixes.

**How it showed.** A custodian with no route to a coordinator serves it, and the key of a mistaken rotation works until the right one is in
use. A gateway that has lost both `state_dir` and `history_dir` trusts a coordinator's retired key until it reaches the new one, unless
the charter has revoked that key.

**Cause.** The custodian hears of editions only from coordinators, and nothing shows that a mistaken key was never installed.

**Fix.** None yet.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_charter_branches.py::test_the_key_of_a_corrected_rotation_opens_no_connection`,
which is expected to fail.

# No row is served after a stolen coordinator key is revoked

**Status.** Open.

**Found by.** An outside test of faults and upkeep.

**How it showed.** The thief, or any lying coordinator, had shown the sites a later position.

**Cause.** A running gateway keeps the position that the revoked key signed. This comes from reading the code.

**Fix.** None yet. Proposed: drop it when the charter changes.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_serving.py::test_scans_publish_again_once_a_stolen_coordinator_key_is_revoked`, which
is expected to fail.

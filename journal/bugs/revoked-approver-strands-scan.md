# Revoking an approver strands the scans that they approved

**Status.** Open.

**Found by.** An outside test of faults and upkeep.

**How it showed.** Such a scan ends `incomplete` instead of being held.

**Cause.** The coordinator still sends the void approval. This comes from reading the code.

**Fix.** None yet. Proposed: drop it.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_stuck_scans.py::test_a_scan_is_held_again_when_its_approver_is_revoked`,
which is expected to fail.

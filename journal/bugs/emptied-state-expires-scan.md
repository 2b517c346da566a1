# Emptying `state_dir` expires a held scan

**Status.** Open.

**Found by.** An outside test of faults and upkeep.

**How it showed.** A scan that was held past its deadline ends `incomplete`.

**Cause.** Only `state_dir` records that the site took the request up in time. This comes from reading the
code.

**Fix.** None yet. Proposed: record that in the history.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_stuck_scans.py::test_a_held_scan_does_not_expire_at_a_site_that_empties_its_state`,
which is expected to fail.

# A gateway that restarts during its key's rotation stops scans

**Status.** Open.

**Found by.** An outside test of faults and upkeep.

**How it showed.** They wait until the last site accepts the new key.

**Cause.** The earlier key is only in memory. This comes from reading the code.

**Fix.** None yet. Proposed: keep it in the key file.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_stuck_scans.py::test_a_gateway_may_restart_before_every_site_has_accepted_its_new_key`,
which is expected to fail.

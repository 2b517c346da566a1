# A damaged store is never repaired once its workers restart

**Status.** Open.

**Found by.** An outside test of faults and upkeep.

**How it showed.** Scans stay queued with every node up.

**Cause.** A repair starts only at the request of a worker that could open the store. This comes from reading
the code.

**Fix.** None yet. Proposed: check the store while no worker can read it.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_stuck_scans.py::test_a_damaged_store_is_imported_again_although_the_worker_restarts`,
which is expected to fail.

# A worker with older files takes a site over

**Status.** Open.

**Found by.** An outside test of faults and upkeep.

**How it showed.** Scans stay queued although another worker has the frozen genotypes.

**Cause.** The gateway keeps the first store that it is offered. This comes from reading the code.

**Fix.** None yet. Proposed: prefer the store that the freeze names.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_stuck_scans.py::test_a_worker_with_older_files_does_not_take_a_site_over`,
which is expected to fail.

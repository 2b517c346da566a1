# A coordinator that restarts on a full disk serves nothing

**Status.** Open.

**Found by.** An outside test of faults and upkeep.

**How it showed.** It blames the sites, and advises `skip_witnesses`.

**Cause.** Its first read of the ledger needs a write. This comes from reading the code.

**Fix.** None yet. Proposed: read up to the stored watermark.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_serving.py::test_a_coordinator_that_restarts_on_a_full_disk_serves_results`, which is
expected to fail.

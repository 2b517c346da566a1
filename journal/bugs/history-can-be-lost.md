# The history of scans can be lost

**Status.** Open.

**Found by.** A review of the documents against the promises.

**How it showed.** It is forgotten if all its sites lose their disks while the ledger is rolled back. Later
scans are then not compared with the lost ones.

**Cause.** No copy is left.

**Fix.** None is known. Nothing can be read back without a copy.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_rollbacks.py::test_the_history_outlives_every_sites_disk_and_a_rollback`,
which is expected to fail.

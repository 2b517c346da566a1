# A coordinator cannot restart if root has filled the ledger's disk

**Status.** Open.

**Found by.** An outside test of faults and upkeep.

**How it showed.** Root had filled an ext4 disk, reserve included. A coordinator that ran as an ordinary user then served
nothing after a restart, until there was room. Nothing was lost.

**Cause.** The first process to open the embedded ledger empties the index of SQLite's log, and writes it again. On such
a disk the freed blocks go to root's reserve.

**Fix.** None yet. [A backup](backup-on-disk-filled-by-root.md) now keeps the index in memory, but such a connection
cannot write. A coordinator would have to start with one, and change to an ordinary one once there is room.

**Cost.** None so far.

**Test.** `tests/known_issues/test_serving.py::test_a_coordinator_serves_results_after_root_has_filled_its_disk`.

# A coordinator cannot restart if root has filled the ledger's disk

**Status.** Fixed.

**Found by.** An outside test of faults and upkeep.

**How it showed.** Root had filled an ext4 disk, reserve included. A coordinator that ran as an ordinary user then served
nothing after a restart, until there was room. Nothing was lost.

**Cause.** The first process to open the embedded ledger empties the index of SQLite's log, and writes it again. On such
a disk the freed blocks go to root's reserve.

**Fix.** A read that finds no room for the index opens the database as [a backup](backup-on-disk-filled-by-root.md) does, with the index in memory. That connection
serves one request, so the next one tries an ordinary connection again.

**Cost.** On such a disk, every read first goes through the write-ahead log.

**Test.** `tests/faults/test_reserved_blocks.py::test_a_coordinator_restarts_and_serves_results_and_writes_once_there_is_room`.

# A backup fails if root has filled the ledger's disk

**Status.** Fixed.

**Found by.** An outside test of faults and upkeep.

**How it showed.** Root had filled an ext4 disk, reserve included, and no coordinator was running. `ledger backup` to
another disk then failed for an ordinary user, with "the ledger's disk is full".

**Cause.** The first process to open the ledger empties the index of SQLite's log, and writes it again. On such a disk
the freed blocks go to root's reserve.

**Fix.** If that fails for want of room, a command that only reads the ledger has SQLite keep the index in memory, as
it does on a read-only disk. [A coordinator cannot](restart-on-disk-filled-by-root.md).

**Cost.** None.

**Test.** `tests/faults/test_reserved_blocks.py::test_a_ledger_is_checked_and_backed_up`.

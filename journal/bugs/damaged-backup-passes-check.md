# One bit emptied a backup that still checked as sound

**Status.** Fixed.

**Found by.** An outside test of the ledger.

**How it showed.** After one flipped bit, `check` and `restore` succeeded with 0 of a backup's 194 entries.

**Cause.** The entries stayed in SQLite's write-ahead log, where a bad frame passes for the end. Nothing outside the database said how long it should be.

**Fix.** Every copy ends with a checkpoint whose result is read. A backup records its last position in the file `backup-head`, which `check` and `restore` require. An earlier backup gets both when it is next extended.

**Cost.** A checkpoint and a small file for each backup, which were not timed.

**Test.** `test_a_backup_that_has_lost_its_end_is_not_sound` in `tests/faults/test_ledger_damage.py`.

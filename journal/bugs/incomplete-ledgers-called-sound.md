# Some incomplete ledgers still passed for whole ones

**Status.** Fixed.

**Found by.** An outside test of the fixes for [backups](damaged-backup-passes-check.md) and [repairs](interrupted-repair-says-sound.md).

**How it showed.** `check`, `repair`, `restore` or `backup` succeeded with 0 or 14 of 35 entries, after an interrupted command or damage to the header or the watermark.

**Cause.** An end that could not be read counted as zero. A repair or a backup could lower a backup's recorded end, and a restore recorded none.

**Fix.** A repair must reach a known end, and a recorded end never falls. A restore into a new directory records its end first. Backups and restores fail beside an unfinished repair, and a repair does not resume from a database whose history differs from the backup's, since that one may have been given up. An interrupted restore into PostgreSQL or onto an older ledger still leaves a sound, older ledger.

**Cost.** A database that cannot be read at all must be restored, and no longer repaired.

**Test.** `TestEmbedded` in `tests/faults/test_ledger_damage.py`.

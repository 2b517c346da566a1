# A sector that failed during one backup left that backup damaged

**Status.** Fixed.

**Found by.** An outside test of the fixes for failing and full disks.

**How it showed.** A sector of the embedded ledger was unreadable during one backup, which failed. The ledger then checked sound, but every later backup
into that folder failed too. The message advised a repair of the backup.

**Cause.** A backup stores what it can read of a damaged entry, and a later one copied only newer entries.

**Fix.** A later backup copies an entry again if the backup has only the start of its body, or none of it, and the ledger now has it whole. As in a repair,
the entry must have the hash that the backup's own chain expects. Any other damage still fails the backup, since it may show that the backup's disk is failing.

**Cost.** A backup that completes an entry is read back twice. If nothing at all could be read of the newest entry, it is completed only once another follows it.

**Test.** `test_a_backup_succeeds_once_a_sector_can_be_read_again` in `tests/faults/test_ledger_damage.py`.

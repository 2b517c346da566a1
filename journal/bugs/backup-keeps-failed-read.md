# A sector that fails during one backup leaves that backup damaged

**Status.** Open.

**Found by.** An outside test of the fixes for failing and full disks.

**How it showed.** A sector of the embedded ledger was unreadable during one backup, which failed. The ledger then checked sound, but every later backup
into that folder failed too. The message advises a repair of the backup.

**Cause.** A backup stores what it can read of a damaged entry, and a later one copies only newer entries.

**Fix.** None yet, and none was tried. A backup never overwrites an entry, so it would have to store corrections, as `ledger repair` does.

**Cost.** None so far.

**Test.** `tests/known_issues/test_ledger_damage.py::test_a_backup_succeeds_once_a_sector_can_be_read_again`.

# The backup of a full former leader succeeds without the newer results

**Status.** Open if the former leader is stopped. Fixed while it runs.

**Found by.** An outside test of the ledger.

**How it showed.** After the standby had taken over, a backup and a check of the first machine passed with 14 of 44 entries.

**Cause.** The mark of a database that is behind was a row, and a full disk took none.

**Fix.** A leader leaves an empty file beside an embedded database, and renames it if the row cannot be written. PostgreSQL still has only the row, which it updates in place and which is tried again at every step. That was not tested on a full disk.

**Test.** `test_a_backup_of_a_former_leader_fails_although_its_disk_is_full`.

## Known issue: The ledger, rank 30

**A backup of a stopped former leader succeeds without the results that its standby has published since.** The command reads only the database, and only a running coordinator marks that as behind.

**Meanwhile.** Back up the coordinator that leads, and run `cofit doctor` with each backup, since it reports a coordinator that is down.

**Shown by.** `test_a_backup_of_a_stopped_former_leader_fails`

# The backup of a full former leader succeeds without the newer results

**Status.** Fixed.

**Found by.** An outside test of the ledger.

**How it showed.** After the standby had taken over, a backup and a check of the first machine passed with 14 of 44 entries.

**Cause.** The mark of a database that is behind was a row, and a full disk took none.

**Fix.** A leader leaves an empty file beside an embedded database, and renames it if the row cannot be written. PostgreSQL still has only the row, which it updates in place and which is tried again at every step. That was not tested on a full disk.

**Test.** `test_a_backup_of_a_former_leader_fails_although_its_disk_is_full`.

# The backup of a full former leader succeeds without the newer results

**Status.** Fixed.

**Found by.** An outside test of the ledger.

**How it showed.** After the standby had taken over, a backup and a check of the first machine passed with 14 of 44 entries. A backup also passed if that coordinator was stopped.

**Cause.** The mark of a database that is behind was a row, and a full disk took none. A stopped coordinator marks nothing.

**Fix.** A leader leaves an empty file beside an embedded database, and renames it if the row cannot be written. PostgreSQL still has only the row, which it updates in place and which is tried again at every step. That was not tested on a full disk.
A leader that a standby with another database could replace also renews a lease every two seconds. A backup copies everything, and then fails unless it sees a renewal within twenty seconds, or every coordinator uses that database.
Comparing the lease's age was rejected, since a takeover is quicker than any safe limit. Asking the sites would need a key, and a standby that does not answer may have led all the same.

**Test.** `test_a_backup_of_a_former_leader_fails_although_its_disk_is_full` and `test_a_backup_of_a_stopped_former_leader_is_written_but_fails`.

**Cost.** Such a leader commits every two seconds while idle, and its backup takes up to that much longer. With all coordinators stopped, nothing shows which led last, so the operator passes `--led-last`. `ledger check` judges only the entries, and still passes a stopped former leader.

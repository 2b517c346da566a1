# `ledger check` passed some ledgers that lack their end

**Status.** Fixed.

**Found by.** An outside test of the fixes for backups and repairs.

**How it showed.** The check succeeded on a standby's stale database. By reading, it also does after a restore into PostgreSQL, or onto an older ledger, was interrupted.

**Cause.** The check ignored a standby's mark, and only a restore into a new directory [recorded its end](incomplete-ledgers-called-sound.md) first.

**Fix.** Every restore first notes the backup's length in the database, as the name of a lease, and a shorter database fails every check, backup and repair. `ledger check` and `ledger repair` also fail on a standby's database that is behind, and on an empty one. A new table was rejected, since it would change both schemas.

**Cost.** After a restore from a backup that has a damaged entry, the check fails until the ledger is as long as that backup.

**Test.** `tests/faults/test_ledger_check.py`, and `test_a_backup_of_a_former_leader_fails_until_it_leads_again`.

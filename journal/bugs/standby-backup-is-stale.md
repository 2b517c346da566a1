# Backups of a former leader succeeded and gained nothing

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** After a failover, `ledger backup` at the new standby exited 0 without any of a later scan's rows.

**Cause.** A standby does not follow the log, and its database did not show that.

**Fix.** A standby marks a database that lacks a published entry. `backup` then copies what there is and fails, and `doctor` warns. A backup of an empty database fails too. The database of a coordinator that never started again has no mark.

**Cost.** One write each time that a coordinator becomes a standby.

**Test.** `test_a_backup_of_a_former_leader_fails_until_it_leads_again` in `tests/faults/test_standby.py`.

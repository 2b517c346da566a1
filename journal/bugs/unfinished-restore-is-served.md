# An unfinished restore was served as the whole ledger

**Status.** Fixed.

**Found by.** Two outside tests of backups.

**How it showed.** All disks were lost, and `ledger restore` ran out of room. Once the nodes had started, 12 of 16 scans were listed, and new ones were published in place of the others with no approver. A flipped bit in the backup did the same. Separately, `ledger check` and `ledger backup` passed a database whose coordinator knew that it was rolled back.

**Cause.** Only the maintenance commands read a restore's mark, which had nothing but a length. Only a standby marked its database as lacking entries.

**Fix.** The mark names the backup's published position, which a coordinator treats as one that a site remembers. The sites or a second restore supply it, or an approver gives it up, which removes the mark. A leader that lacks a published position marks its database as a standby does, and removes that mark only when it lacks none.

**Cost.** One more read at each election. After a restore into a marked database, its check fails until a coordinator has served it, since that backup may be too old as well. A repair that finishes a rebuild removes the mark.

**Test.** `test_an_unfinished_restore_is_not_served` and `test_a_database_that_is_known_to_lack_entries_passes_no_check_and_no_backup` in `tests/faults/test_rollbacks.py`.

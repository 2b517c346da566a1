# A backup has a retired scan's rows, and does not give them back

**Status.** Fixed.

**Found by.** An outside test of the ledger.

**How it showed.** With both archives lost, `restore` copied the rows and the coordinator deleted them at its start. `repair` replaced nothing, and called the ledger sound.

**Cause.** A check hid the bodies that may be absent from everything that fills them. The log's word that a scan was once retired was enough for a deletion at any later time.

**Fix.** A repair, a restore and a backup copy every absent body that a source has. A coordinator deletes rows only while the keepers have told that very process that their archives have them.
A later outside test found that a check also passed such rows when they were damaged. Only an empty body is excused now.
So a repair needs room for the backup's retired scans, and rows of a scan that 0.5.0 retired stay until it is retired again.

**Test.** `test_a_backup_gives_back_a_scan_that_no_archive_has`, and `a_repair_or_a_restore_gives_back_the_rows_of_a_retired_scan` in `crates/ledger`.

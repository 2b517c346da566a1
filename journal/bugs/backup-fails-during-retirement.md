# A backup fails during a retirement

**Status.** Fixed.

**Found by.** An outside test of the ledger.

**How it showed.** Seven of eight backups that were paused in mid-copy said that the ledger could not be trusted. A repeat always worked.

**Cause.** The backup ended at the head that it had read first, before the entry that explained the deleted rows.

**Fix.** If rows are missing and the source has a later retirement or recall, the backup copies the newer entries and checks again.

**Test.** `a_backup_goes_on_if_a_scan_is_retired_while_it_is_copied` in `crates/ledger`.

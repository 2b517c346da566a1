# After a failover, a backup lacks its retired rows

**Status.** Fixed.

**Found by.** An outside test of the ledger.

**How it showed.** A backup that ended in entries which the next leader dropped began again from nothing. Its 1.4 MB of retired rows became 0.

**Cause.** The whole database was set aside, and the bodies of retired scans were not sought there.

**Fix.** Only the unpublished end moves, to `dropped_entries`. A repair and a restore also read what a backup has set aside earlier.

**Test.** `a_backup_keeps_retired_rows_when_it_gives_up_an_unpublished_end` and `retired_rows_come_from_a_backup_that_was_set_aside` in `crates/ledger`.

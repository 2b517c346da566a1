# Damage to a backup's retired rows passes for a deletion

**Status.** Fixed.

**Found by.** An outside test of the ledger.

**How it showed.** A repair of a backup with one zeroed page left none of a retired scan's three batches, and succeeded. So did a restore and a backup of a damaged backup, without one batch. Each result passed its check.

**Cause.** Copying turns a damaged body into an empty one, and the check excused every empty body of a retired scan. By reading, the background check also deleted a replaced database that had such rows.

**Fix.** The three commands ask the source, and the databases that a backup has set aside, why each absent body is absent. They name each scan that was damaged and fail, and a backup keeps a mark until it has that scan again. A replaced database stays while it has retired rows that the ledger lacks.
A list of the batches that a backup has had would be exact, but existing backups have none. So a backup that never had a scan is taken to have lost it if all of that scan's entries are unreadable.
A backup of a backup is now always read back whole, and a replaced database with retired rows takes room until somebody deletes it.

**Test.** `no_copy_of_damaged_retired_rows_passes_for_a_deletion`, `a_rebuilt_backup_fails_until_it_has_the_retired_rows_that_it_had` and `a_replaced_database_is_deleted_only_if_it_has_no_retired_rows` in `crates/ledger`.

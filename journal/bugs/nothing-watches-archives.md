# Nobody learns that an archive is gone

**Status.** Fixed.

**Found by.** A reading of the known issues and the manual.

**How it showed.** Archives could be emptied one after the other, and every command passed until the last one went.

**Cause.** Nothing read a keeper's file after its rows were deleted, and `retire` verified only the approver's.

**Fix.** Every coordinator asks the sites about each retired scan, and `doctor`, the log and a metric report too few files. `retire` writes them again. [The design](../retirement.md#who-watches-the-archives) has the other options.
It costs each site one line of its audit log every 30 seconds for each coordinator while any scan is retired, and one reading of its archive a week. `retire` on a retired scan now waits for enough keepers.

**Test.** `test_a_lost_or_damaged_archive_of_a_keeper_is_reported_and_written_again`, and `silent_damage_is_found_once_the_last_reading_is_old_and_is_not_forgotten` in `crates/archive`.

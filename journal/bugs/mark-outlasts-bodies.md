# After a flipped bit in its write-ahead log, a keeper can claim batches that it lacks

**Status.** Fixed.

**Found by.** A review of the fix for damage at idle sites.

**How it showed.** It was shown on the store's real files, but not on a whole consortium. A store that was killed after a large write, and had one bit of its log
flipped, came back with its newest mark and without the bodies that the mark vouched for.

**Cause.** SQLite's automatic checkpoint leaves the log valid until the next write. Recovery then lays the frames before the damage over the newer database, so
some tables go back and others do not.

**Fix.** The site makes every checkpoint itself, and follows it at once with a synced write, which voids the old frames. It does so before a process's first write too,
which syncs any commit that a killed process left unsynced.

**Cost.** One more sync for every 4 MB written. A kill in the middle of a checkpoint, together with damage to the log, can still mix pages.

**Test.** `no_mark_outlasts_its_bodies_in_a_damaged_write_ahead_log` in `crates/site/src/ledger_copy/tests.rs`.

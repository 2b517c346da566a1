# A coordinator served a rollback that had been noted on a full disk

**Status.** Fixed.

**Found by.** An outside test of [the note of a rollback on a full disk](no-room-for-note-of-rollback.md).

**How it showed.** A coordinator found a rollback while the disk was full, and stopped before there was room. The sites then lost their positions.
The old ledger was served although `ledger check` called it rolled back. One scan later the check passed, and no loss had been accepted.

**Cause.** Only checks and backups read the empty files that hold such a note.

**Fix.** The embedded ledger lists their positions among its leases. A coordinator treats them like any note, and moves them into the database when there is room.

**Cost.** The ledger's folder is listed at each read of the leases.

**Test.** `a_note_that_found_no_room_is_read_by_a_coordinator_and_moved_into_the_database` in `crates/ledger/tests/ledger/damage.rs`.

# `ledger check` passed on a rolled-back ledger whose disk was full

**Status.** Fixed for the embedded ledger.

**Found by.** An outside test of the fixes for failing and full disks.

**How it showed.** An older copy was moved into place on a full disk. [Coordinators now refuse it](rollback-served-on-full-disk.md), but `ledger check` exited with 0.

**Cause.** A check or a backup learnt of a rollback only from the note that a coordinator writes into the ledger, which needs room.

**Fix.** When an embedded ledger has no room for the note, it makes an empty file for each missing position, whose name is the note. Checks, backups and
[coordinators](coordinator-ignores-pending-note.md) read those names. Each also has the ledger's head, and counts only at that head, so a file that is left behind cannot accuse a ledger that has been restored or
has accepted the loss. The coordinator still tries each second, and the files are deleted once the note is in the database.

**Cost.** None. By the code, the check still passes if the disk cannot even make an empty file, which was not tested.
On PostgreSQL [the bug is open](check-passes-on-full-postgres.md).

**Test.** `test_a_check_fails_on_a_rolled_back_ledger_whose_disk_is_full` in `tests/faults/test_full_ledger.py`, and
`a_note_that_found_no_room_counts_only_until_the_ledger_grows` in `crates/ledger/tests/ledger/damage.rs`.

# A clock that went back hid the notes of the charter

**Status.** Fixed. No release had these notes.

**Found by.** An outside test of [the notes of the charter](damage-hides-revocation.md).

**How it showed.** An analyst was removed while an event was damaged. The coordinator then started with its old file and a clock ten minutes behind,
and the analyst exported rows.

**Cause.** A lease that was renewed in the future counts as expired. Only the note of a rollback was exempt.

**Fix.** The notes of the charter are listed whatever the clock says, on both kinds of ledger.

**Cost.** None.

**Test.** `neither_damaged_text_nor_the_clock_hides_a_note_of_the_charter` in `crates/ledger/tests/ledger/damage.rs`, and the same on PostgreSQL.

# Recovering a damaged log drops the note of a rollback

**Status.** Fixed.

**Found by.** An outside test of this release's fixes.

**How it showed.** It was found by reading. If the note was still only in the log, behind a damaged frame,
neither the recovered ledger nor a backup had it.

**Cause.** Only the entries and the watermark were read from the log's pages.

**Fix.** The note is read from them too.

**Cost.** None.

**Test.** `a_note_of_a_rollback_outlives_damage_to_the_log` in `crates/ledger/tests/ledger/damage.rs`.

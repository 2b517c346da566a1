# One flipped bit in a note of the charter stopped every coordinator

**Status.** Fixed. No release had the bug.

**Found by.** An outside test of [the notes of the charter](damage-hides-revocation.md).

**How it showed.** A bit was flipped in the row of `leases` that notes an amendment. Nothing was served, on either kind of ledger, even after a repair.
`ledger check` and backups passed.

**Cause.** Text that is not UTF-8 in any lease failed the read of all leases. Other leases expire within seconds, but a note does not.

**Fix.** Damaged characters in a lease are replaced when it is read. A noted charter is still used only if it matches its fingerprint.
Unreadable text in the note of a rollback remains an error, since that ledger must not be served.

**Cost.** By the code, two cases remain that need a damaged event as well. A damaged note of an unrecorded amendment is ignored, so only the files that have
its revocation obey it until the repair. A note whose fingerprint is damaged stops exports while an event is skipped.

**Test.** `neither_damaged_text_nor_the_clock_hides_a_note_of_the_charter` in `crates/ledger/tests/ledger/damage.rs`, and the same on PostgreSQL.

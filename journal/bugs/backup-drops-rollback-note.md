# Backups drop the note of a rollback

**Status.** Fixed.

**Found by.** An outside test of the ledger.

**How it showed.** The backup of a ledger that is known to be old passes `ledger check`, and so does its
restore.

**Cause.** Backups and restores copied only the entries and the watermark.

**Fix.** Both copy the note before any entry. A backup loses its note once its source has none and has grown. See [the
rule](../witnesses.md#the-rule-for-evidence).

**Cost.** None.

**Test.** `tests/faults/test_rollbacks.py::test_the_note_outlasts_the_sites_positions_and_goes_into_every_copy`.

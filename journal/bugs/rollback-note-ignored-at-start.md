# A starting coordinator ignores the note of a rollback

**Status.** Fixed.

**Found by.** An outside test of the ledger.

**How it showed.** If the sites then lose their positions, a ledger that is known to be old is served.

**Cause.** Only the maintenance commands read the note.

**Fix.** A coordinator reads it before it serves, and every second after. The note now holds every missing position with
its generation and signer, and is replaced without a moment in which there is none. See [the
rule](../witnesses.md#the-rule-for-evidence).

**Cost.** One read of the leases each second, which was not measured. A note of 0.2.0 is still read, as one of the first
generation.

**Test.** `tests/faults/test_rollbacks.py::test_the_note_outlasts_the_sites_positions_and_goes_into_every_copy`.

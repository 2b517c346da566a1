# A revoked analyst could export rows while the ledger was damaged

**Status.** Fixed. [A narrower case](damaged-backup-hides-revocation.md) is open.

**Found by.** An outside test of the operator's tools.

**How it showed.** In two ways. Both end once the sites have accepted the edition with the revocation.

1. Two coordinators started on a ledger with one damaged event. `charter revoke` on the first one's file succeeded, but the analyst's
   `scan results` went on to the second and got all rows. If the first stopped before the repair, that lasted after it. `doctor` failed because
   of the damage, but said nothing of editions. Any damaged event will do. The bug is old, except where that event is the first edition, which
   [used to stop every export](damaged-first-edition-stops-exports.md).
2. Damage covered the edition with the revocation and the next entry, its endorsement. A coordinator with an old charter file served the analyst.

**Cause.**

1. A coordinator adds nothing to a ledger with a damaged event, so it could not record the new edition for the others.
2. The [guard against an old file](damaged-event-cancels-withdrawal.md) needed a readable entry that names the later edition.

**Fix.** Two kinds of note are kept outside the chain, as leases, like the note of a rollback.

1. A coordinator that cannot record an edition because of a damaged event stores the whole charter in a note, under its fingerprint. Every coordinator
   reads the notes before it serves, and then each second. It takes the edition, or only its revocations if it is on another branch.
   The note is removed once the chain has the edition.
2. The fingerprint of each amendment that is recorded gets a note too. While an event is skipped, a coordinator that lacks such an edition serves nobody.
   It does the same if a skipped entry's name, such as `charter/2`, shows a later edition than it has.

**Cost.** One small write and one row of `leases` for each amendment. No table or message has changed, and earlier releases ignore the notes.
A skipped entry whose name is damaged into that of a later edition stops exports until the repair.

**Test.** `tests/faults/test_damage_and_revocations.py`.

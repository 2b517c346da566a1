# A revoked analyst can export rows while the ledger is damaged

**Status.** Open.

**Found by.** An outside test of the operator's tools.

**How it showed.** In two ways. Both end once the sites have accepted the edition with the revocation.

1. Two coordinators started on a ledger with one damaged event. `charter revoke` on the first one's file succeeded, but the analyst's
   `scan results` went on to the second and got all rows. If the first stopped before the repair, that lasted after it. `doctor` failed because
   of the damage, but said nothing of editions. Any damaged event will do. The bug is old, except where that event is the first edition, which
   [used to stop every export](damaged-first-edition-stops-exports.md).
2. Damage covered the edition with the revocation and the next entry, its endorsement. A coordinator with an old charter file served the analyst.

**Cause.** From reading the code:

1. A coordinator adds nothing to a ledger with a damaged event, so it cannot record the new edition for the others. It logs that only at debug level.
2. The [guard against an old file](damaged-event-cancels-withdrawal.md) needs a readable entry that names the later edition.

**Fix.** None has been tried yet. For the first, the log and `doctor` could at least warn while an edition is unrecorded. For the second, the
damaged entries' names, such as `charter/2`, could show the later edition where they are intact.

**Cost.** None so far.

**Test.** `test_a_revocation_reaches_the_other_coordinator_while_an_event_is_damaged` and
`test_a_damaged_edition_and_endorsement_let_no_revoked_analyst_read` in `tests/known_issues/test_revocations.py` are expected to fail.

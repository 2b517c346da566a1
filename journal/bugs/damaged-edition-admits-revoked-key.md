# A damaged edition of the charter still admitted a revoked key in two ways

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** A coordinator had an old charter file, and the ledger's edition with a revocation was damaged. The revoked approver could accept a loss,
after which a newer backup could not be restored. Once the old file was amended in any way, the revoked analyst could export rows.

**Cause.** The [guard against such a file](damaged-event-cancels-withdrawal.md) did not cover `accept-loss`, and compared only the numbers of
editions.

**Fix.** It covers `accept-loss`, and also requires that the ledger's newest endorsement is valid for the coordinator's edition.

**Cost.** In that state no approver can accept a loss until the entry is repaired or the coordinator has the newest file.

**Test.** `test_a_revoked_approver_accepts_no_loss_while_that_edition_is_damaged` and
`test_amending_an_old_charter_file_lets_no_revoked_analyst_read` in `tests/faults/test_damaged_events.py`.

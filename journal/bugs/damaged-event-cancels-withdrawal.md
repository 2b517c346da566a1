# A damaged event could cancel a withdrawal or a revocation

**Status.** Fixed.

**Found by.** An outside test of the operator's tools. The revocation and the smaller cases were found by reading every use of
the coordinator's registry.

**How it showed.** A site returned on another disk while the ledger's entry with its withdrawal was damaged. `cofit traits` counted
99 people who had withdrawn. If that disk had [forgotten the entry](returning-disk-cancels-withdrawal.md), scans after the repair
analysed the person, and nothing said so. Likewise, a coordinator with an old charter file served an analyst whom a damaged edition
had removed, unless half of the sites had accepted that edition.

**Cause.** A coordinator skips an event that it cannot work out, and several of its tasks took the remaining events for all of them.
A site takes the first copy of its withdrawals on a link for the whole copy, so the repaired part came too late to set the stale
decision aside.

**Fix.** While an event is skipped:

- The sites are shown no withdrawals, so they begin no job that depends on them.
- They are not told to delete the columns of a cancelled scan, which may have been resumed. Approvals reach their audit logs after the
  repair, since one could otherwise be left out.
- `traits`, `freeze`, `history rebuild`, approvals, cancels and resumes fail at once and name the entry. Earlier, the sites could do the
  work before the write failed, and a request that seemed to change nothing was confirmed.
- A coordinator serves no analyst if the ledger names a later edition of the charter than it has. Each edition is followed by the
  coordinator's endorsement, which names it. If the edition and all later events about the charter are lost together,
  [a note outside the chain](damage-hides-revocation.md) shows it.

**Cost.** `cofit traits` does not work until the repair, and a `withdrawals forget` in that time [may have to be repeated](repair-undoes-forget.md). No format or message has changed.

**Test.** `test_a_damaged_event_in_the_ledger_cancels_no_withdrawal` in `tests/disclosure/test_kept_records.py`, and
`test_a_damaged_edition_of_the_charter_lets_no_revoked_analyst_read` in `tests/faults/test_ledger_damage.py`.

# A repair undid a `withdrawals forget` from the time of the damage

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** While an event was damaged, the command said that it holds if the gateway is connected, which it was. After the repair the person was
left out again, and only the gateway's log said so. Nobody who has withdrawn is analysed.

**Cause.** Since [the fix for damaged events](damaged-event-cancels-withdrawal.md), a site is not shown the ledger's copy of its withdrawals until
the repair. It then could not tell its operator's new decision from one on a disk that has returned, and obeyed the withdrawal.

**Fix.** A gateway reads its operator's decisions when it opens a link, before it asks for the copy. Only those are in doubt. A later one holds, as it
does on a link that has shown the copy. If the decisions cannot be read at that moment, all are in doubt, as before.

**Cost.** One more small read for each link. If the gateway or a coordinator restarts between the command and the repair, the decision is again older than a
link, and [the withdrawal is obeyed](returning-disk-cancels-withdrawal.md). The command therefore says to run `withdrawals review` after a repair.

**Test.** `test_a_repair_does_not_undo_the_forgetting_of_a_withdrawal` in `tests/disclosure/test_kept_records.py`, and
`only_the_decisions_since_a_link_was_opened_hold_against_its_first_copy` in `crates/phenotypes/tests/withdrawals.rs`.

# A repair undoes a `withdrawals forget` from the time of the damage

**Status.** Open.

**Found by.** An outside test of the operator's tools.

**How it showed.** While an event was damaged, the command said that it holds if the gateway is connected, which it was. After the repair the person was
left out again, and only the gateway's log said so. Nobody who has withdrawn is analysed.

**Cause.** Since [the fix for damaged events](damaged-event-cancels-withdrawal.md), a site is not shown the ledger's copy of its withdrawals until
the repair. It then cannot tell its operator's new decision from one on a disk that has returned, and obeys the withdrawal.

**Fix.** None yet. Showing the site an incomplete copy would bring back the worse bug.

**Cost.** None so far.

**Test.** `tests/known_issues/test_withdrawals.py::test_a_repair_does_not_undo_the_forgetting_of_a_withdrawal` is expected to fail.

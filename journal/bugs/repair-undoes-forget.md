# A repair undoes a `withdrawals forget` from the time of the damage

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** While an event was damaged, the command said that it holds if the gateway is connected, which it was. After the repair the person was
left out again, and only the gateway's log said so. Nobody who has withdrawn is analysed.

**Cause.** Since [the fix for damaged events](damaged-event-cancels-withdrawal.md), a site is not shown the ledger's copy of its withdrawals until
the repair. It then cannot tell its operator's new decision from one on a disk that has returned, and obeys the withdrawal.

**Fix.** The command now succeeds only once the ledger has published the decision, which the gateway reports in a receipt. While it waits, it
makes the decision again whenever the gateway has set it aside. Only a running command knows that a decision is new, so the gateway's rule for old
disks is unchanged. A decision now goes to the ledger even if the entry has yet to, since the entry could be on its way.

An earlier fix let a gateway trust the decisions that appeared after it had opened its link. An outside test mounted
[a returning disk](returning-disk-cancels-withdrawal.md) five seconds after the gateway's start, and a person who had withdrawn was analysed. It was undone.

**Cost.** The command takes a second or two, and fails after a minute without a gateway or a ledger. A disk from before the decision still obeys the
entry, since the person may have withdrawn while that disk served.

**Test.** `test_a_forget_is_confirmed_only_once_published_and_then_outlives_a_repair` in `tests/disclosure/test_kept_records.py`. It replaces a test that
ran the command to its end before the ledger could answer.

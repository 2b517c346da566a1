# A site that is removed takes its position with it

**Status.** Fixed.

**Found by.** A reading of the code, while the rule for evidence of a rollback was written.

**How it showed.** It has not been seen. It takes a rollback of entries that no remaining site has witnessed.

**Cause.** Only the sites of the present charter are asked for their positions. See [the
rule](../witnesses.md#the-rule-for-evidence).

**Fix.** A coordinator whose ledger is verified marks each removal in it. A ledger with that mark has every row that the
former sites witnessed. One without it is served once more than half of the former sites have shown a position. If too few
of them are left, the coordinator first records a possible loss, which ends unfinished scans and goes into every export.
An empty ledger is exempt, since a new consortium may amend its charter before it starts. So a ledger that is lost whole
goes unnoticed if every site that ever saw it is removed too.

**Cost.** Each removal adds one entry, and events have format 4, for a new kind of possible loss. Removing half of the sites while no
coordinator runs records that loss even if nothing is missing. An earlier release left no marks, so such a removal in the
past has the same effect once, at the upgrade.

**Test.** `TestRemovedSites` in `tests/faults/test_rollbacks.py`.

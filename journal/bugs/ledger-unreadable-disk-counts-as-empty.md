# A member that could not read its disk voted as empty

**Status.** Fixed.

**Found by.** An outside test of this release's fixes.

**How it showed.** The two members that had a scan could not open their data directories for ten seconds. The third won
an election, and both logs were then replaced by copies of its own: 0 of 1,500 rows remained. 0.2.0 lost the same rows.

**Cause.** Patroni reports the same role and state for a disk that is empty and for one that it cannot read.

**Fix.** The guard lists the data directory before it starts Patroni, and Patroni's answers carry the result in a
header. A member is empty only if it began so, and its Patroni has seen no log since. [A narrow
gap](ledger-first-run-forgets-log.md) was closed later.

**Cost.** A member whose disk is emptied while its Patroni runs is absent until it is restarted or copied. An election
takes 2 s longer for each empty voter.

**Test.** `TestWithUnreadableDisks` in `tests/faults/test_election_rule.py`, and `tests/faults/test_ledger_guard.py`.

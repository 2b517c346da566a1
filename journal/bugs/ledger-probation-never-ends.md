# A replica stayed out of the quorum for good

**Status.** Fixed.

**Found by.** `failover::nothing_acknowledged_is_lost_with_any_one_disk`, which failed once on a loaded machine, and
then an outside test of the ledger.

**How it showed.** A member came back on an old disk, and replayed every commit. Patroni did not count it for ten
minutes, and its log showed no reloading of its settings.

**Cause.** The script's loop ended a probation in two steps: it wrote the settings, and then signalled Patroni. `up`
killed that loop and started another, which judged by the file alone and so never sent the signal. The test runs `up`
just when the probation ends. Pausing the loop between the steps gives the same symptoms every time. The other bug with
this symptom, [a replica that never streams](ledger-replica-never-streams.md), is ruled out because this one replayed
every commit. The cause of that one failure is deduced in this way, and not observed: only 40 lines of each log were
kept.

**Fix.** There are no longer two steps. A member is current when one file exists, which the guard creates, and commits
wait for either replica regardless. `up` and `start` leave a running member alone. The test is unchanged.

**Cost.** None.

**Test.** `test_a_member_counts_again_although_its_loops_die_as_it_catches_up` in `tests/faults/test_election_rule.py`.
The test that first failed then passed 20 runs of 20, all on a loaded machine.

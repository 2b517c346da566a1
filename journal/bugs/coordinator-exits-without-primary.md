# A coordinator exits if the replicated ledger has no primary within a minute of its start

**Status.** Open.

**Found by.** An outside test of the operator's tools.

**How it showed.** After a power cut, the coordinator started 75 s before the ledger's members. It exited with an error, and stayed down.
The unit in `deploy/systemd` starts it again.

**Cause.** A coordinator waits only a minute for a primary when it opens the ledger, so that a wrong URL gives an error. After a power cut, the ledger
waits for all three members, which can take longer.

**Fix.** None yet. The coordinator would have to go on waiting, and say why, while the other commands still give up.

**Cost.** None so far.

**Test.** `tests/known_issues/test_replicated_ledger.py::test_a_coordinator_waits_for_the_ledgers_members`, which is expected to fail.

# The replicated ledger is never founded if the founder's disk is lost before the first copy

**Status.** Open.

**Found by.** An outside test of the operator's tools.

**How it showed.** All three disks were empty, and every Patroni said "waiting for leader to bootstrap" for four minutes, and again after a restart.
The disk must be lost within a few seconds of the founding. No data exists at that point.

**Cause.** etcd has the identifier of the lost log, and the guard ends only the claim of a founding that was not finished.

**Fix.** None yet. The guard could delete the identifier too. But a ledger with commits looks the same if all three data directories are away, and a new ledger
would then take its place. So that is left to the operator, who [deletes the key](../../docs/ledger.md#making-a-ledger-afresh). In a trial the ledger was ready 12 s later.

**Cost.** None so far.

**Test.** `tests/known_issues/test_replicated_ledger.py::test_a_ledger_is_founded_again_if_the_founders_disk_is_lost`, which is expected to fail.

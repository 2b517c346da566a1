# Four faults of the following standby and of bundles, found by reading

**Status.** Open. None has been run, and none has a test.

**Found by.** Two second readings of [the ledger's changes for growth](../ledger-growth.md).

- **A standby may drop published entries.** It imports them and dies before it raises its watermark. The sites then lose that end and publish another. The standby takes its own for unpublished, and moves it to `dropped_entries`, which nothing reads
  (`replication/following.rs`). The leader's database must be lost too, so this is beyond [what the ledger survives](../../docs/limits.md#lost-disks), but no loss would be recorded. The reader was 60% sure.
- **SQLite deletes a dropped tail's claims by value.** If a kept entry of 0.2.0 repeats one, the database counts as damaged and is refilled.
- **`ledger check` can report false damage.** On a live file of schema 2 it creates a temporary `claimed_runs`, which hides the real table if the coordinator migrates the file meanwhile. The reader was 70% sure.
- **Bundles weaken backpressure,** since only the job that makes them due stays in the window.

## Known issue: The ledger, rank 95

**A standby may set published entries aside without recording a loss,** if it was killed while it copied them, and the leader and all sites have then lost them. This was found by reading.

**Meanwhile.** After such a loss, look for a table `dropped_entries` in the standby's database, and keep that database.

**Shown by.** none yet

## Known issue: Hangs and dead ends, rank 95

**If the keepers or the ledger hang, a week's scans may run on for about nine minutes before their site timeout starts,** and the coordinator may hold 1.6 GB of rows. Both figures are estimates.

**Meanwhile.** Leave the coordinator memory to spare.

**Shown by.** none yet

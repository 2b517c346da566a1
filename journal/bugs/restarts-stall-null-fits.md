# Restarts of other sites stop all null fits if one site is large

**Status.** Open in part. The sites that do not restart keep their work, but one that does must repeat its own.

**Found by.** An outside test of the limits, with twenty scans, 963,000 people at one site and a restart of another every 3 s.

**How it showed.** No null fit gained a round in eight restarts, while the large gateway spent about 100 CPU seconds on replays.

**Cause.** Every site dropped its tasks when an epoch ended, and computed all their rounds again. Up to 32 fits shared the cores
evenly, so none reached its first new round.

**Fix.** A site [keeps its tasks](../surviving-tasks.md) while its own link lasts. In the same test the large gateway then used 4 CPU
seconds in eight restarts, but no row came: the restarted sites, of up to 450,000 people, could not replay in 3 s on an overloaded machine. The coordinator halves the number of running fits whenever an epoch ends in which none has gained a round.

**Cost.** A job other than a batch keeps two more copies of one upload. A suspended job keeps its memory for up to two minutes.

**Test.** `a_suspended_task_sends_what_a_replay_sends_unless_a_file_has_changed` in `testing/attacks`, and
`fits_that_together_outlast_every_epoch_all_finish` in `crates/coordinator`.

## Known issue: Hangs and dead ends, rank 95

**A job stands still while the next restart always comes before the last site to restart has replayed it.** For a null fit of 450,000 people, that takes 2 to 4 CPU seconds. A freeze's replay grows with the variants. A restart of the coordinator starts an unfinished freeze, admission or null fit afresh.

**Meanwhile.** Stop the restarts. The work then goes on by itself, unless the scan's `--site-timeout` has passed.

**Shown by.** none yet

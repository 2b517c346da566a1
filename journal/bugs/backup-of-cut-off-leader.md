# The backup of a leader that is cut off passes without the newer results

**Status.** Fixed.

**Found by.** An outside test of [the fix for stopped leaders](stale-backup-of-full-leader.md).

**How it showed.** The leader was cut off from all sites, and the standby took over and published a scan. Each backup of the first database succeeded, with 14 of 22 entries.

**Cause.** A leader that hears no site never learns that it was replaced, and went on renewing the lease that a backup waits for.

**Fix.** It renews that lease only while enough sites count for a round.

**Test.** `test_a_backup_of_a_leader_that_was_cut_off_and_replaced_fails`.

**Cost.** Beside a standby, a backup is written but fails while too few sites are connected, unless the operator passes `--led-last`. One that is taken before the leader has noticed the sites' silence still passes.

# A standby gateway can keep its site from imputing

**Status.** Open.

**Found by.** An outside test of imputation.

**How it showed.** After a new batch, the standby was restarted first. It took the store's lock, and waited for workers that never connect to it, while the primary waited without a message. No freeze passed until the standby was stopped.
When the standby's background check was the first to find a damaged chunk, a scan stood at 2,478 of 2,990 rows and blamed slow workers.

**Cause.** `fill` and `repair` in `crates/importer` take the lock before they have a worker.

**Fix.** None has been tried in the program. A gateway should hold the store's lock only while it has an imputing worker.

## Known issue: Hangs and dead ends, rank 4

**At a site that imputes, the standby gateway can lock the store for good,** after a new batch, a new panel or a damaged chunk. Freezes or scans then wait with a wrong reason.

**Meanwhile.** Stop the standby until the primary has imputed.

**Shown by.** none yet

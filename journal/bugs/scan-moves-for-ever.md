# A scan moves between two coordinators for ever

**Status.** Fixed.

**Found by.** An outside test of [the fix for a bad link](bad-link-keeps-scan.md), which caused it. No release had it.

**How it showed.** Large packets from one gateway vanished on the way to both coordinators. A `reduce` scan moved every
55 s, and the other group never had time to finish a job. No row was wrong.

**Cause.** Only the coordinator that has the scan gets large packets, so the idle one's link looked steady again after a
minute. Each move also restarts the growing delays after which a lost site may rejoin.

**Fix.** When a coordinator gives up scans, its links that keep breaking stay unsteady for an hour. The scan then stays
with the second coordinator, whose link is no worse, for longer than all the rejoin delays together.

**Cost.** For that hour, or until it restarts, the first coordinator takes scans only if no other is better connected, even
if its link was repaired. If a link of the second goes bad meanwhile, the two rank alike and the scans do not move back.

**Test.** `only_a_link_that_made_scans_move_stays_unsteady_while_it_is_idle` in `crates/coordinator/src/sites/steadiness.rs`.
It tests the rule. The whole case takes several minutes on a cluster, and is not in CI.

# The site timeout never fired, or fired for a sound site

**Status.** Fixed.

**Found by.** An outside test of scans under load and faults.

**How it showed.** A site that hung or kept restarting never timed out while somebody listed the traits, or while the coordinator kept
restarting. With `reduce`, a hung site cost three or four timeouts. In the other direction, two declines of two seconds dropped a sound group from
73,821 of 80,000 rows, a site that restarted three times was blamed for another's hang, and a site was blamed for waiting behind the admission
of another scan, whose site was paused.

**Cause.** The failure detector read each site's counts of replies and awaited rounds over all jobs, and not those of its own scan. A new
driver took every repeated round for progress. The clock of a decline ran until the next published row, also while the scan was queued. A lost
site rejoined as soon as it looked ready, with a whole new timeout.

**Fix.** Each scan keeps one account of [lost time](../site-timeout.md#lost-time) for each site, from the replies that the site owes that scan.
Only an entry in the ledger clears it.

**Cost.** Gateways have one new message, which says that a job waits for the history. A site that hung and recovers without a restart no
longer rejoins a running rerun, so the rest of that rerun lacks its group. Each driver reads its sites' awaited replies ten times a second, which was
not measured. No stored format changed.

**Test.** `tests/faults/test_lost_time.py`, the unit tests of `scan/failure_detector`, and the simulation's checkers `Patient` and `TimesOut`.

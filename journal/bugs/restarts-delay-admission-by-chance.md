# Sites that keep restarting can delay a scan's start more than its test allows

**Status.** Open.

**Found by.** A change that added two rounds to the freeze, and so moved the submission in `a_scan_gets_the_same_rows_while_sites_keep_restarting`.

**How it showed.** The test restarts a site every 1.5 s of virtual time, and allows three times the calm 6.3 s. With a wait before the submission, and nothing else changed, the scan took these times. Its rows were always right.

| wait, ms | 0 | 100 | 300 | 700 | 1,500 | 4,000 |
|---|---|---|---|---|---|---|
| seconds | 22.4 | 13.5 | 13.5 | 9.2 | 22.3 | 22.4 |

**Cause.** It is not known. In the slowest case the scan stayed queued for 20 s and uploaded 3.6 times as much as in the fastest, so its admission or plan started again several times instead of resuming.

**Fix.** None yet. The two rounds are now taken only for a list with genes, so the test submits at its earlier moment, and passes by that luck.

**Cost.** None so far.

**Test.** None shows it. Sleep for a few hundred milliseconds before that test's submission, and vary the time.

## Known issue: Hangs and dead ends, rank 95

**While a site restarts every second or two, a scan can take over three times as long to start.** Its rows are right.

**Meanwhile.** Nothing.

**Shown by.** none yet

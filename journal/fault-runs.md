# What did the first long runs under faults find?

These runs of [the fault tests](../docs/developers/faults.md) were made on release 0.1.0, whose PostgreSQL ran under Patroni.

Nine longer schedules (seeds 11-13, 21-23 and 31-33; six or nine sites; two to four faults at a time; both ledgers) passed every
check: 603 faults, 116 scans and 863 exports, with a worst error of 1.1e-7.

## On separate machines

This run, at commit `8571ec2`, used twelve machines: three ledger members, two coordinators, six sites (a gateway and two workers with
a shard each) and the client. The sites had 80 ms round trips and 10 Mbit/s, and 8,000 people and 12,000 variants in five formats.

| at second | fault | for |
|---|---|---|
| 44 | the ledger's primary is destroyed; a blank machine joins in its place | 111 s |
| 56, 190, 205 | a site loses power, and returns with its disk current, empty, old | 2-3 s each |
| 155, 295 | a site is cut off; another is paused | 25 s, 20 s |
| 200, 230 | a coordinator loses power and its disk; the other is paused | 20 s, 25 s |
| 265, 575 | a coordinator is cut off from the ledger; the other from the sites | 25 s each |
| 325 | a split: one member, one coordinator and one group against the rest | 35 s |
| 380, 470 | a site's packets are lost one way; another's are dropped, repeated and reordered | 15 s, 20 s |
| 405 | all eleven machines lose power | 6 s |
| 495 | all six sites lose power; three return with old disks, three with empty ones | 3 s |
| 536 | the primary is killed, and returns at once with an old disk | |

The record has 2,250 commands, 87 scans and 430 exports. **No row was lost, changed or wrong:** 56,018 distinct rows were refitted,
with a worst error of 3.4e-7. Two scans were reduced. The longest gaps in publishing were 47 s, while three of these faults
overlapped, and 44 s, around the destroyed primary.

**Three checks failed**, all from the third finding below. Three scans stopped with refused batches, not all of them past their
timeout, and two of those could never be resumed. [Later runs](promise-checks.md) on separate machines have not met it again.

## What it found

| finding | since then |
|---|---|
| An old ledger was served when four of six sites were back on disks as old, and the other two were asleep. | Fixed: a restarted site does not count as a witness until it has caught up. So after all nodes have restarted, a coordinator answers only once every site has connected or is named in `skip_witnesses`. |
| A site's full disk was named only in a log on that disk. | Partly fixed: the scan's status says so, but [only for a few seconds](../docs/known-issues.md#hangs-and-dead-ends). |
| A site that lost its history of scans with its disk stayed out of scans already planned. With every site's history gone, they could not be resumed. | Fixed: a planned scan goes on from its plan. A site that does stay out is waited for until the timeout. |
| Once a scan has run reduced, later scans on the full set withhold some variants that a site lacks: 9 rows in the run above. | Fixed for outages. A scan that was asked for with `--sites` can still [cost a few](../docs/disclosure.md#privacy-groups). |
| During a ledger failover or partition, `scan status` took 25-34 s to answer. | Partly fixed: after 6 s the client asks another coordinator. In a failover it still waits for the ledger. |

# What did the first long runs under faults find?

These runs of [the fault tests](../docs/promises.md) were made on release 0.1.0, whose PostgreSQL ran under Patroni.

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

## What a fault costs

**These figures are of release 0.1.0,** and have not been measured since the sites began to keep the ledger.

[`bench/faults.py`](../bench/faults.py) times one logistic scan of 200,000 people and 30,000 variants, at six sites with one
single-threaded worker each, two coordinators and PostgreSQL with automatic failover. Faults strike the largest site, or the coordinator that
holds the scan, a third of the way through. These are all three runs at commit `bf34e7f`, on a 32-core EPYC that ran four such
clusters side by side and nothing else. Without a fault the scan took 12.6-13.5 s just before the faults, and 11.5-16.2 s after them.

| fault | seconds | added | target | |
|---|---|---|---|---|
| a site cut off for 20 s | 32.4, 32.7, 32.1 | 19.5, 19.7, 19.5 | 35 | met |
| a site killed for 20 s | 34.5, 34.6, 35.3 | 21.6, 21.6, 22.7 | 35 | met |
| a site at a third of its speed | 35.7, 36.8, 34.4 | 1.13, 1.12, 1.11 times its own computing | 1.15 | met, narrowly |
| an 80 ms round trip | 18.9, 19.3, 19.0 | 50%, 46%, 48% | 10% | **missed** |
| one of two workers hangs | 9.3, 8.9, 8.0 | nothing beyond its lost share | 10 | met |
| a coordinator killed | 21.4, 22.3, 20.9 | 8.7, 9.0, 8.1 | 45 | met |
| a coordinator paused | 20.8, 23.1, 20.4 | 8.1, 9.8, 7.6 | 45 | met |
| the ledger's primary destroyed | 37.5, 33.0, 32.0 | 24.6, 19.5, 18.9 | 45 | met |

The round trip added 6.1-6.3 s, or about 77 round trips. Admission, the null fit and the variants that converge last need their rounds one after another,
so much of that may not grow with the scan; but no longer scan was timed, and the target is not shown.

One more run, at `3384b04` on a partly busy Xeon, where the scan took 5.4-5.7 s, met and missed the same targets. In the table's order it took 25.7, 26.4, 15.5,
**13.3**, 4.9, 15.0, 15.0 and 31.1 s. The scan is quicker and the round trips are not, so they now more than double it.

In those first three runs every scan under a fault gave the same rows as the one without, to the last digit, and 40 of those were refitted (worst error 2.1e-8).
An earlier attempt with 80,000 variants ran past its time limit three times, and left no figures.

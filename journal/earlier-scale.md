# Scale and sizing in releases 0.1.0 and 0.2.0

This was the guide's page until [the whole week](the-whole-week.md) was run.

These runs used [`bench/consortium`](../bench/consortium/__main__.py), which takes a list of addresses and works on any
Linux machines. The data are synthetic. **Only [the rehearsal](#a-rehearsal-of-the-week-in-release-020) is of release 0.2.0.** The later
sections were measured for release 0.1.0, at commit `18820d6` on separate machines and at other commits on one machine.
[Projections](#sizing) are kept apart, at the end.

## The machines

Virtual machines on shared AMD EPYC hosts with AVX-512, 4 GiB for each core. Their traffic ran through
tunnels on their own cores, and like machines differed in speed by up to three times.

| | machines | links |
|---|---|---|
| coordinator, with the embedded ledger and the client | 1 of 8 cores | 1 Gbit/s each way |
| gateways | 14 of 2 cores | 80 ms to the coordinator; 200 Mbit/s for each pair of sites, shared equally |
| workers, each with a shard on its own disk | 112 of 1 core: 37 at the largest site, 1 at the smallest | no limit set |

## A rehearsal of the week in release 0.2.0

**The whole week has not been run.** This rehearsal had its 30 scans and 620,000 people, under `strict`, but only 1,000,000 of its
9,000,000 variants. The largest site's workers ran for a third of the time throughout. Another site was cut off for 30 s, and the
coordinator was killed and restarted soon after that. It was run once, at commit `0f6c6fb`; the restarted coordinator was of `eef62bc`.

| | measured | target |
|---|---|---|
| all 30 admitted and planned, none held | 16.5 s | 20 s |
| the first rows | about 90 s | |
| rows a second, away from the faults | 55,000; from 44,000 to 66,000 over 15 s | about 70,000 for the week's target |
| the last scan complete | 720 s | |
| bytes up for each row and site | 82 | 100 |
| CPU: workers, gateways | 17,275 s, 3,673 s | |
| peak memory: coordinator, largest gateway, largest worker | 144 MB, **2,410 MB**, **2,062 MB** | 2,000, 2,000 and 1,000 MB |
| each variant once in each scan | yes | |
| refitted by the outside oracle | 1,450 rows from all 30 scans, the extremes among them: none wrong, worst error 1.0e-7 | |

**Projected** to 9 million variants and an outage of ten minutes, the week takes about 95 minutes, which misses the target of 75.
The workers' disks would then have to deliver nine times the data, which this rehearsal does not test.

The slow site sets the pace: nearly every look at the status was waiting for it. Its 37 workers share the load evenly, with 144 to 165 s of CPU
each. Before the first row, its gateway sends every scan's design to every worker. [The journal](week-rehearsals.md) has the earlier, slower runs.

## One whole scan

14 sites, 620,000 people, 9,000,000 distinct variants, 10% cases, 12 covariate columns, site
intercepts, the default thresholds, and page caches dropped. It was run once.

| | |
|---|---|
| **from submitting to the last row** | **397 s** (target: 900) |
| CPU, all processes | 3.2 core-hours, or 2.07 ns for each dosage |
| of that: workers, gateways, coordinator | 9,919 s, 1,512 s, 109 s |
| bytes up for each variant and site | 223 |
| read from the workers' disks | 2.00 TB, of stores of 1.97 TB |
| peak memory: coordinator, largest gateway, any worker | 272, 844, 118 MB |
| rows | 8,473,832 ML, 9,047 Firth, 517,121 withheld; each variant exactly once |
| refitted by the outside oracle | 2,535 rows, the most extreme among them: none wrong, worst error 3.3e-8 |
| the freeze, before it | 67 s |

The stores take 0.354 bytes a dosage. As PGEN, samples of the same data take 0.42 to 0.45, or about 2.4 TB.

**Where the time went.** No one thing was full for the whole run. The coordinator's link carried 28 GB
each way, which is 225 s of it. The median worker computed for 84 s and the slowest for 161 s, besides
reading 18 GB and running its tunnel. In that release a shard had only one reader, so every batch waited for the slowest
machine that it touched: in three looks at the status, the scan was waiting for site14 (one worker)
twice, and for site10 (three) once.

| 9 million rows | seconds | peak MB |
|---|---|---|
| export as TSV, Parquet, GWAS-SSF | 15.4, 15.7, 9.8 | 641, 790, 711 |
| verify | 9.0 | 632 |
| report, with its plots | 5.5 | 715 |

## The week

30 scans submitted together, on the same cluster and stores: 18 of common traits, 6 of rare ones and 6
quantitative, with three traits making up 11 of them. The largest site's workers ran for a third of the
time throughout. Another site was cut off for 30 s, and at 150 s the coordinator was killed and restarted.
Each size was run once, and all scans were admitted and completed on the full site set.

| variants | of the 9 million | median wait | last wait | bytes up a variant a site |
|---|---|---|---|---|
| 157,069 | 1.7% | 253 s | 338 s | 231 |
| 502,618 | 5.6% | 438 s | 669 s | 227 |

Two sizes fix a line, and cannot prove one: 188 s for the admissions and the faults, and 0.96 ms for each
variant. That is 31,000 rows a second, near the 26,000 seen in the middle of the smaller run.
**Projected** to 9 million variants, with ten minutes for the absent site, the last scan waits
**2.6 hours** (target: 12). Scaling the larger run whole, fixed costs and all, gives 3.3. These stretches
fit in the workers' memory, which the whole genome does not; reading it twice would add a few minutes.

In the larger run a second analyst submitted one scan at 220 s, with 16 running and 14 queued. It took
76 s; the first of the 30 ended at 401 s. From that run, 289 rows of a rare and a quantitative trait were
refitted: none wrong, worst error 4.9e-8.

**The largest site's gateway peaked at 3.0 GB** over the two weeks, against a target of 2. It has since
been made to keep less: the same week on one machine, with 20,000 variants, took 1.7 GB. That was not
measured again on the cluster.

## 100 sites

`synth --preset growth`: most variants are rare. Each site's gateway and worker shared one one-core
machine, coordinators had two cores, and no delay was added.

**Churn.** Four scans at once, with some site killed and restarted every 10 s. The target is twice the calm time.

| | calm | churn |
|---|---|---|
| 100 machines, 200,000 people, 100,000 variants | 73.5 s | 81.2 s, with 8 restarts and 18% more bytes |
| processes on one overloaded machine, six scans of 20,000 variants | 28.2 s | 32.1 s, with 3 restarts |
| the same, before [the window narrowed after a break](shared-pass.md) | 24.0 s | no scan finished until the churn stopped |

**More coordinators.** One analyst's scans now stay on one coordinator, so that they share their jobs. Further coordinators take
other analysts' scans and look-ups. In release 0.1.0 they shared any scans. Four scans of 17,102 variants, over one PostgreSQL server, with each
coordinator's link held to 400 Mbit/s to make it the limit. One run each.

| coordinators | last wait | scans an hour |
|---|---|---|
| 1 | 88.8 s | 162 |
| 2 | 44.3 s | 325 |
| 4 | 27.3 s | 527 |

A first attempt at this is void, because its runs overlapped. It did show that a saturated link also
starves the coordinator's connection to the ledger, until a write times out and the scans in flight
start again. Give the ledger a network of its own.

**More workers.** Three sites, 620,000 people, 60,000 variants, one-core gateways. Three runs each, in turn.

| workers (at the largest site) | seconds |
|---|---|
| 6 (3) | 15.9, 14.4, 14.4 |
| 12 (7) | 9.3, 7.7, 7.7 |
| 24 (13) | 8.2, 6.2, 7.2 |

The first doubling nearly halves the time. **The second does not**, on a scan this short. We did not
find out whether the fixed seconds of admission, the one-core gateway or one slow machine was the limit.

**5,000,000 people**, 20,000 variants, one worker a site: 25.4 s and 21.8 s, set by the one core of the
largest site, with 1,168,790 people. That worker spent 0.61 ns on each dosage, and its store took 0.11
bytes. In a run between those two, its gateway reached 1.97 GB and was killed for lack of memory, on a
machine that also held three gateways of other trials; restarted, it finished that scan. These rows were
counted, and not refitted.

**What grows with the number of sites.**

| for each variant | 14 sites | 100 sites |
|---|---|---|
| bytes that a site sends | 223 | 287 to 351, on rarer variants |
| a gateway's CPU | 12 µs | 16 µs |
| the coordinator's CPU | 12 µs | 85 µs |
| [masking](masking-cost.md) one word | 10 ns | 64 ns |

A site's traffic does not depend on how many others there are. The coordinator's traffic and CPU grow
in proportion.

## Sizing

Everything here is **projected** from the measurements above. With `N` people at a site, `V` variants,
`S` sites, and `W` scans to finish in `T` seconds:

| | need | from |
|---|---|---|
| worker cores at the site | 1.8e-9 N V W / T, and twice that for slack | the whole scan; a third of it if most variants are rare, three times for [a 0.2% trait](../docs/performance.md) |
| its disk | 0.36 N V bytes, beside the input files | 0.11 if most variants are rare |
| its disks' speed | the store once for every 16 scans, within T | |
| gateway | 2 cores; 4 GB for each 200,000 people | the week, at 212,000 |
| the site's link, each way | 3,200 V W / T bit/s | 400 bytes a variant; the week's mean was 231, before [the fields were widened](bugs/shared-pass-shows-more.md) |
| the coordinators' links together | S times that | |
| coordinator cores | 0.9e-6 S V W / T | |
| ledger | 53 bytes a variant a scan at 14 sites, 64 at 100 | 475 MB for the whole scan |
| a site's [copy of it](../docs/ledger.md#disk-space) | 5 / S of the ledger, and the log | five sites keep each row |

| | Borealis: 30 scans in 12 hours | growth: 43 scans in each 10-hour night |
|---|---|---|
| sites, people, variants | 14; 620,000; 9 million | 100; 5 million; 50 million, mostly rare |
| worker cores in all, without slack | 7 | 180 |
| stores | 2.0 TB | 28 TB |
| each site's link | 20 Mbit/s | 190 Mbit/s |
| coordinators' links | 0.3 Gbit/s | 19 Gbit/s, so about fourteen coordinators like those above |
| ledger, each week | 14 GB | 1 TB |
| rows at each site, each week | 5 GB | 50 GB |

Nothing has been run at 50 million variants. Projected from 3 and 10 million with short IDs, an export would then take 1.7 GB, a gateway
1.4 GB, `cofit verify` 2.6 GB and an import 5 GB. The web page
does not plot freezes above 18 million.

# How many scans run at once

**The problem.** An analyst had 32 slots, so 1,000 traits read the genotypes 32 times, however much memory the sites had.

| option | outcome |
|---|---|
| A larger constant | Not tried. A thousand designs of 210,000 people take tens of gigabytes a worker. |
| Sites report their memory and their people | Not tried. It gives the coordinator each site's size. |
| A job that opens only the least room of any site | Not built. The least is nearly always the largest site's, so it hides little, and it needs every site present. |
| Each site reports how many usual models fit, as a power of two up to 1,024 | Built. |

The rounding can waste half of the room. A coordinator that knows a site's memory learns its size within a factor of two, unless 1,024 fit. Analysts and other sites are not told.

A job still has at most 64 scans. The jobs of one batch follow each other, and share a read through the workers' chunk caches, but each decodes the chunk again.
Eight look-ups, twelve finishing scans and the first scans of eight queues run beyond the room. A worker that overflows prepares designs again, and says so.
A worker's default memory became its threads' share of the machine, because several workers would otherwise each fill all of it.

**The size of a model.** With 34,000 people at the largest site and eight columns, 270 more scans took 949 MB more at its worker and 186 MB at its gateway.
That is 103 and 20 bytes a person. The constants for 16 columns are 256 and 32. Wider models were not measured.

## Passes of 64

More slots made a study slower. The window is counted in rows, so with 1,000 scans in a pass it held three batches, and only the workers with those chunks had work.
An analyst's first 64 scans now run by themselves, and the next take their places as they end. The others in the slots are planned meanwhile, so no gap arises.

| rows a second in the schedule's model, of about 200,000 | all together | 64 at a time |
|---|---|---|
| 64 scans | 203,564 | 203,564 |
| 200 | 167,803 | 198,723 |
| 1,000 | 92,152 | 198,723 |

These are not timings of real machines. The price is a read of the genotypes for every 64 scans, but each job had decoded them again anyway.
`bench/many_scans.py --rare --register` ran two studies on one machine, under a load average of over 200 on 32 cores. A third of the traits had 1% cases, all settings were the defaults, and the sampled rows equalled the pooled fit.

| traits, people, variants | first row, s | all planned, s | ended, s | longest wait for more rows, s | peak MB: gateway, worker |
|---|---|---|---|---|---|
| 1,000; 40,000; 1,024 | 11 | 182 | 184 | not recorded | 1,137, 539 |
| 320; 30,000; 20,000 | 20 | 26 | 246 | 3.3, with a poll every second | 964, 1,111 |

So the first row does not wait for all null fits, and five passes followed each other without a pause. **We did not show 20 hours for 1,000 traits at full size.** That needs 125,000 rows a second, which only the pass's own speed can give.

A submission of a billion rows or more is told the disk space that it needs, from constants. The sites' real free space is known only to the coordinator, and is not compared.

Room for more than 128 scans gains one analyst nothing. With exactly 64 slots the next scans are planned only after the first have ended, which we estimate at under 1% of the time.

## What had assumed a few dozen scans

These were found by reading or in profiles, and were not timed one by one.

- Each scan renewed its own lease, which would be 400 commits a second. One commit now renews all, and cannot take back a lease that was just released.
- Another coordinator takes a scan that is unclaimed for two seconds, which would split a pass. Only the first 48 free scans now count as unclaimed.
- Every running scan could be in its null fit. They take turns, 32 at a time.
- Quality control timed out while it queued. Its clock now starts with its turn.
- Several tasks walked all scans at every change of the ledger, and a gateway examined all kept files at every scan's end.
- `scan list` made a request to the database for each running scan, and took up to 1.7 s. With 128 scans a request it took 0.5 s. PostgreSQL still gets one request each.

## Figures

`bench/many_scans.py --waves 30,1000 --sites 3 --people 3000`, single runs on a shared machine whose load average went from 15 to over 100. Trust bytes and CPU more than seconds.
"Read" includes the designs that the workers receive.

| | submitted, s | ended, s | slowest list, s | read, MB | CPU ms a scan: coordinator, gateways, workers | a gateway's peak, MB |
|---|---|---|---|---|---|---|
| 30, e75d93ed | 1.5 | 7.9 | 0.13 | 5 | 20, 109, 45 | 117 |
| 1,000, e75d93ed | 55.9 | 157 | 1.99 | 94 | 32, 184, 44 | 189 |
| 1,000, cb68241b | 0.4 | 43 | 0.36 | 82 | 20, 110, 29 | 985 |
| 30, now | 0.0 | 2.1 | 0.02 | 5 | 16, 115, 30 | 218 |
| 1,000, now | 1.2 | 24 | 0.30 | 21 | 24, 116, 27 | 1,204 |

So the coordinator still pays half as much again for each of 1,000. With 60,000 people and 1,000 variants, 30 traits read 41 MB, and 300 read 45 MB instead of 211.

In two runs of 1,000 with two coordinators, a gateway was killed for ten seconds and then the driving coordinator for good, both while scans were being planned.
All scans completed, and the sampled rows of eight equalled the pooled fit.

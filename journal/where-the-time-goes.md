# Where the week's time goes

**The question.** At full size and under the default policy, how long does the week take, how far is that from the hardware's limit, and what do the machines do meanwhile?
One machine cannot say: it has 32 cores for the target's 112 workers, and no room for 2 TB of stores. The smallest cluster that answers it is [the target's own](the-whole-week.md).

The whole weeks had 620,000 people at 14 sites, 9 million variants, 30 scans with own PCs, and a new ledger. There were 112 workers of one core, 14 gateways of four and a coordinator of eight, on shared AMD EPYC hosts.
Links had 80 ms and 100 Mbit/s, which each pair of sites shared from the coordinator. The largest site's workers were stopped for 100 ms of every 150. Each is one run, and they were not alternated.
`bench/consortium phases` prints the tables from each node's counters, which were read every 3 s.

**The newest whole week took 54.4 minutes,** and is [at the end of this page](#the-whole-week-at-9424d0bf).

## The limit

**The limit is about 17 minutes.** The slow site has 212,000 people, so the week has 5.7e13 dosages there. A core that issues 208 byte products a nanosecond needs 0.15 ns for a dosage's 52 products, and we allow 0.07 for all else.
Its 37 cores run for a third of the time, which gives 1,020 s. Reading ahead can hide the outage, since at 17 bytes a row the links need only 370 s. This is a count for today's recipe, and no measurement.

## The whole week, at `cac5418c`

**It took 76 minutes, which is 4.5 times the limit.** The target is 45. That commit has only the first half of the changes to the kernels, and no [bundles](ledger-growth.md).

| phase, in seconds from submission | half | 90% | all | the last |
|---|---|---|---|---|
| gateways have built the models | 36 | 38 | 39 | site11-gateway, site06-gateway, site02-gateway |
| workers have answered 20 requests | 69 | 85 | 4486 | site01-worker-34, site01-worker-26, site05-worker-4 |
| workers have answered their last | 4553 | 4554 | 4555 | site01-worker-4, site01-worker-1, site01-worker-22 |
| scans are complete | 4559 | 4559 | 4560 | disease, quant05, rare05 |

| machines | computing | network and system | disk | taken by the host | stopped | waiting | of that, for |
|---|---|---|---|---|---|---|---|
| coordinator | 5% | 11% | 0% | 9% | 0% | 74% | site01 52%; no rows: the start or a fault 28%; site14 19% |
| gateway | 14% | 9% | 1% | 9% | 0% | 68% | site01 52%; no rows: the start or a fault 29%; site14 17% |
| gateway, site01 | 19% | 16% | 1% | 21% | 0% | 44% | site01 45%; no rows: the start or a fault 39%; site14 14% |
| gateway, site14 | 13% | 9% | 1% | 18% | 0% | 59% | site01 47%; no rows: the start or a fault 32%; site14 19% |
| worker | 34% | 7% | 0% | 7% | 0% | 52% | site01 53%; no rows: the start or a fault 28%; site14 18% |
| worker, site01 | 27% | 6% | 0% | 6% | 59% | 1% | no rows: the start or a fault 68%; site01 27%; site02 1% |
| worker, site14 | 57% | 16% | 0% | 11% | 0% | 17% | no rows: the start or a fault 85%; site01 14%; site06 0% |

Shares are of a machine's cores until 90% of the workers had answered their last request. *Computing* is the node's own time outside the kernel. *Network and system* includes the tunnels between the machines. *Stopped* is the idle time of a slowed worker, up to two thirds.
Waiting is put down to the site that owed the most rounds at the next reading, or to the start or a fault if no row was published meanwhile. Four replaced machines have only their later readings, so the second line's last ones are replacements; without them it ends at about 104 s.

| minute | event | what it cost |
|---|---|---|
| 0 | the start | The plans took 37 s, the first rows 78 s, and the full rate about 125 s. The last were slow workers that were preparing designs. |
| 6 | the slow site's gateway was killed | about 40 s |
| 10 | one of its workers was killed | nothing that we could see |
| 14 | the coordinator lost its disk | about 80 s without rows, part of which came back |
| 18 | a site was stopped for ten minutes | 630 s without rows. The stock then gave about 87,000 rows a second for 25 minutes, against 70,000, which won back about six. |
| 28 | two workers' machines vanished at the fifth site | Rows went on while we drew their shards again. |
| 63 | two vanished at the slow site | Nobody replaced them for eight minutes. All other rows were out by 4,229 s, and theirs took 330 s more. |

**Why the last were last.** The slow site's workers never waited, so the week is their computing: 0.77 ns a dosage in its first minutes. Their hosts took up to a third of some of them, and the gateway lent those workers' chunks at 300 to 650 Mbit/s.
While the stock lasted, the smallest site's worker was full instead, at 9 µs a row and 2 more in its network. All scans end together, so the table shows no tail, but the last 0.6% of the rows took 330 s. That was a fault, and no longer the rare traits' hard rows.

Ten look-ups during the week took a median of 18 s and at most 28 s. The five without `--condition` took 9 to 16 s. That is too few to give the slowest 1%.

A row took 30 bytes. Gateways peaked at 3.0 GB, and workers at 1.6. Every scan's export had each of the 9 million variants once, and the 12.6 million rows that were exported before the faults were unchanged. From exports at minutes 49 to 57, 913 rows of all 30 scans were refitted, with no problem and a worst error of 1.2e-7.

## Before, at `c44578dc` with the fix below

We stopped this run after 31 minutes, since it could not have ended in the time that we had. It published 42,000 rows a second at 40 bytes each, which **projects to about 115 minutes.** The slow site took 1.27 ns a dosage.

| phase, in seconds from submission | half | 90% | all | the last |
|---|---|---|---|---|
| gateways have built the models | 36 | 36 | 44 | the slow site's |
| workers have answered 20 requests | 114 | 131 | 156 | three of the slow site's |

| machines | computing | network and system | disk | taken by the host | stopped | waiting | of that, for |
|---|---|---|---|---|---|---|---|
| coordinator | 2% | 6% | 0% | 15% | 0% | 76% | the start or a fault 51%; site01 48% |
| other gateways | 7% | 6% | 0% | 8% | 0% | 79% | site01 50%; the start or a fault 49% |
| other workers | 21% | 5% | 0% | 6% | 0% | 68% | site01 55%; the start or a fault 45% |
| worker, site01 | 25% | 5% | 0% | 6% | 61% | 3% | |
| worker, site14 | 26% | 8% | 0% | 9% | 0% | 57% | the start or a fault 67%; site01 33% |

Four look-ups took 15 to 42 s. Of three scans, 354 rows were refitted with a worst error of 1.2e-7, and all rows that were exported before the faults were unchanged.

## What only the full size showed

- **The largest site never became ready.** Each worker that joined cost its gateway a comparison of all sample ids for every triple of workers, so the others timed out and joined again. Stores are now compared by a digest of their ids.
- **The benchmark could not freeze,** since no node had the variant list. A gateway can now name it.
- [**A freeze took 16 minutes.**](bugs/freeze-takes-sixteen-minutes.md) We first blamed a second freeze that we had left running, but one alone took as long.

## What stands in the way

1. **The slow site's kernels.** 45 minutes need about 0.45 ns a dosage. [The recipe's products](first-read-roofline.md) are now most of their time.
2. **The smallest worker** stops the week near 90,000 rows a second, and 45 minutes need about 120,000.
3. **The start** costs about 110 s, mostly in preparing designs on a third of a core.
4. **A shard without input files** has no stand-in, so its rows wait for a person.

The visit held 483 core-hours, of which the two freezes took about 100.

## On one machine

`bench/week.py` alternated `c44578dc` and `59bd41f0` three times on an EPYC with AVX2, with 620,000 people, 2,048 variants and a new seed. Four workloads ran at once. The earlier program's runs were cut off before their rows were refitted.

| all processes' ns a dosage | before | after |
|---|---|---|
| `borealis`, own PCs | 2.79, 2.93, 3.19 | 2.11, 1.92, 2.03 |
| `borealis`, shared PCs | 2.90, 2.82, 3.29 | 2.18, 2.10, 2.25 |
| `diverse`, own PCs | 4.70, 5.12, 5.50 | 3.34, 3.19, 3.29 |
| a lone scan with 10% cases | 8.94, 9.15, 10.3 | 9.57, 9.69, 9.63 |

**A lone scan gained nothing.**

## The third visit

**The question.** Which limit binds at `79573d56`, whose later kernels and bundles have run only on one machine? The answer needs the target's workers and links, but only a sixth of the genome.

It had 1.5 million variants and no faults but the slow site, and held 58 core-hours. All 128 machines were of the Zen 5 family. Each line is one stretch of a few minutes.

| stretch | rows a second | what was full |
|---|---|---|
| the week, own PCs | 84,000, and 47,000 for some seconds | the smallest site's worker: 8.2 µs a row in the process, and 11.9 with its tunnel and what its host took |
| the same with a second worker at that site, and full stocks | 155,000 | two of the slow site's workers, whose hosts were up to 2.6 times slower than the median. One lent 1.65 chunks a second. |
| the week, shared PCs, without the slow site | about 75,000, at 65 bytes | the smallest worker |
| a lone scan | 17,000 to 35,000 | the smallest worker, at 26 µs a row |

**So the bottleneck has moved from the slow site to the smallest.** The slow site read ahead at 160,000 rows a second while it took the later reads of 84,000, which projects to about 135,000, or 0.43 ns a dosage.
The smallest worker's profile was flat: 72% in our code, 4.5% in copies, 10% in the kernel and 12% in the tunnel. It sent 242 bytes a row and received 53.

The plans took 34 s, the first rows 54 s and the full rate about 75 s. The tail was 8 s. A job had 42 rounds, and took about 16 s at the highest rate. Gateways took 9 µs a row, and the largest 12.
Idle look-ups took 5.8 and 9.8 s, or 13 s with `--condition`. Two during a week of other models took 30 s. A freeze took 114 s. No rows of this visit were refitted.

**The next question.** Does the whole week, with its faults, now take under 55 minutes, and what do a lone scan, shared PCs and 1,000 traits take on the whole genome?

## The whole week, at `9424d0bf`

**It took 3,267 s, which is 54.4 minutes and 3.2 times the limit.** That is within the bound of 55, by 33 s in a single run, and misses the target of 45. The seed was new.
This time all 128 machines were of the Zen 4 family, which multiplies at half the width, and none vanished. The later commits of that day add analyses and retirement, and tune the shares of the tolerance.

| phase, in seconds from submission | half | 90% | all | the last |
|---|---|---|---|---|
| gateways have built the models | 23 | 23 | 23 | site07-gateway, site11-gateway, site02-gateway |
| workers have answered 20 requests | 41 | 57 | 73 | site01-worker-34, site01-worker-30, site01-worker-13 |
| workers have answered their last | 3266 | 3268 | 3269 | site01-worker-34, site01-worker-3, site01-worker-30 |
| scans are complete | 3263 | 3265 | 3267 | common05, common04, disease |

| machines | computing | network and system | disk | taken by the host | stopped | waiting | of that, for |
|---|---|---|---|---|---|---|---|
| coordinator | 4% | 10% | 0% | 8% | 0% | 77% | site01 56%; no rows: the start or a fault 32%; site14 7% |
| gateway | 18% | 8% | 1% | 9% | 0% | 64% | site01 52%; no rows: the start or a fault 36%; site14 7% |
| gateway, site01 | 19% | 13% | 1% | 12% | 0% | 56% | site01 48%; no rows: the start or a fault 39%; site14 8% |
| gateway, site14 | 19% | 9% | 1% | 14% | 0% | 58% | site01 52%; no rows: the start or a fault 38%; site14 5% |
| worker | 33% | 6% | 0% | 4% | 0% | 57% | site01 50%; no rows: the start or a fault 36%; site14 8% |
| worker, site01 | 28% | 5% | 0% | 5% | 61% | 0% | no rows: the start or a fault 39%; site01 37%; site10 13% |
| worker, site14 | 57% | 13% | 0% | 7% | 0% | 22% | no rows: the start or a fault 82%; site01 17%; site10 1% |

**The slow site's workers never waited, so the week is their computing:** 34,760 CPU seconds, or 0.61 ns a dosage. The other workers took 83,200 s, and the gateways 39,500.

| seconds | rows a second | what happened |
|---|---|---|
| 0 to 120 | | The plans took 22 s and the first rows 48. The slow start cost about 95 s. |
| 120 to 1,080 | about 84,000 | The killed gateway cost about 35 s, the killed worker nothing that we could see, and the coordinator's lost disk about 60 s. |
| 1,080 to 1,700 | none | A site was away. The slow site read ahead throughout, at about 125,000 rows a second. |
| 1,700 to 2,180 | about 138,000 | The stocks were used. Jobs waited for the slow site and the smallest ones in turn. |
| 2,180 to 2,360 | 113,000 | The smallest worker's stock was gone, and it was full: 6.9 µs a row in the process, and 8.8 with its tunnel and its host. |
| 2,360 to 3,260 | about 117,000 | The slow site again, while its stock ran out. It lent 6.4 chunks a second. |

So the outage cost next to nothing, since the one site that sets the pace never stopped. The tail was 7 s.

The first quarter of an hour is the slowest. The other 75 workers were then building their stocks at full speed, on the hosts that the slow site shares, which took up to three fifths of some of its workers' time.
That is probably an effect of these machines, and we did not separate it.

Every export had each of the nine million variants once, and the 16.6 million rows that were exported before the faults were unchanged. Of all 30 scans, 3,621 rows were refitted, with no problem and a worst error of 1.5e-7.
The vote on alleles set sound variants aside at three sites, and we did not count them. A row took 29.7 bytes. Gateways peaked at 2.6 to 3.0 GB, and workers at 1.6. The freeze took 228 s.

**Look-ups got slower.** Six took 14 to 37 s, with a median of 28, against 18 before. They ran while the stocks were being used, which is the links' busiest time. The largest gateway's round trip was then 100 to 124 ms, and nothing waited in its socket.

### The other stretches

| stretch | measured | projected for the whole |
|---|---|---|
| a lone scan, no slow site | 45,000 rows a second over two minutes, and first rows after 19 s | 3.7 minutes |
| the week with shared PCs, slow site | 72,000 rows a second over 90 s, at 65 bytes | 65 minutes without other faults, if it stayed as slow as a week's first minutes are |
| 1,000 traits, a third of them rare, no slow site | 96,000 rows a second over two minutes, mostly waiting for the smallest worker, and first rows after 57 s | 26 hours |

The lone scan's first 215 s ran with the slow site by mistake, at about 11,000 rows a second, so its 386 s in all are no measurement. Two tries of the 1,000 traits failed at once, since our script had left them out of the dictionary. The first two stretches ran beside the week's exports. No rows of the stretches were refitted.

### What stands in the way now

1. **The slow site's products.** 45 minutes need 0.50 ns a dosage on these machines. [The last changes](leaner-first-read.md) gained about 12%, and the ideas that are left are of 5% each.
2. **The smallest worker** allows about 113,000 rows a second without a stock, which is just enough for 45 minutes. It also holds the 1,000 traits above 24 hours.
3. **Uneven hosts.** At the end the slow site lent a fifth of its chunks, and its system time was a seventh of its CPU.

This visit held 264 core-hours.

## The whole week on the release's scan path

**The question.** The week of 54 minutes was one run, and the shares of the tolerance have changed since. Does the release's scan path keep the bound with its rows right, and are look-ups during it any faster?
Only the target's machines can tell, since the wait is 37 slowed workers' computing beside 75 others, over links of 80 ms.

**It took 3,024 s at `69702133`, which is 50.4 minutes and three times the limit.** That keeps the bound of 55 and misses the target of 45. It is one run on a new seed, again on 128 machines of the Zen 4 family, and none vanished.

| phase, in seconds from submission | half | 90% | all | the last |
|---|---|---|---|---|
| gateways have built the models | 23 | 23 | 24 | site06-gateway, site08-gateway, site05-gateway |
| workers have answered 20 requests | 41 | 51 | 66 | site01-worker-28, site01-worker-21, site01-worker-13 |
| workers have answered their last | 3023 | 3024 | 3026 | site01-worker-24, site01-worker-11, site01-worker-6 |
| scans are complete | 3019 | 3024 | 3024 | quant01, common05, disease |

| machines | computing | network and system | disk | taken by the host | stopped | waiting | of that, for |
|---|---|---|---|---|---|---|---|
| coordinator | 4% | 11% | 0% | 15% | 0% | 70% | site01 37%; no rows: the start or a fault 37%; site03 4% |
| gateway | 19% | 9% | 1% | 9% | 0% | 62% | no rows: the start or a fault 39%; site01 37%; site07 4% |
| worker | 34% | 6% | 0% | 5% | 0% | 54% | no rows: the start or a fault 39%; site01 25%; site07 6% |
| worker, site01 | 27% | 5% | 0% | 4% | 62% | 2% | site01 44%; site05 17%; site07 9% |
| worker, site14 | 55% | 13% | 0% | 6% | 0% | 26% | no rows: the start or a fault 78%; site01 13%; site05 6% |

| seconds | rows a second | what happened |
|---|---|---|
| 0 to 120 | | The plans took 22 s and the first rows 48. The slow start cost about 80 s. |
| 120 to 1,080 | about 97,000 | The killed gateway cost about 35 s, and the coordinator's lost disk about 50 s. |
| 1,090 to 1,710 | none | A site was away, and the others read ahead. |
| 1,710 to 3,024 | about 137,000 | The stocks were used. Until about 2,500 s the site that owed the most rounds changed at nearly every reading, and later it was mostly the slow one. |

The slow site's workers took 30,980 CPU seconds, or 0.54 ns a dosage, against 0.61 before. The other workers took 79,800 s, and the gateways 39,400.
**We cannot say what each change gave.** Three things differ from the run before: the tolerance's shares, two chunks read ahead at once, and a stock over twice as large at the smallest worker. The hosts differ too.
The rate no longer fell to 113,000 after the outage, which fits the larger stock.

Every export had each variant once, and the 20.2 million rows that were exported before the faults were unchanged. Of all 30 scans, 3,618 rows were refitted, with no problem and a worst error of 1.4e-7.
A row took 29.7 bytes. Gateways peaked at 2.5 to 3.0 GB, and workers at 1.6. The freeze took 217 s, and its vote set 13 sound variants aside at three sites.

**The links were harsher than we had written.** The coordinator's cap of 100 Mbit/s applied to each pair of sites, in the earlier runs too, so two sites shared a downlink. They used 59 Mbit/s of it at the highest rate.

### Stretches and look-ups

| stretch | commit | measured | projected for the whole |
|---|---|---|---|
| the week with shared PCs and the slow site, beside exports | `69702133` | 75,000 rows a second over 94 s, at 65 bytes | 61 minutes without other faults |
| a lone scan beside exports, whose model had run before | `69702133` | **268 s in all,** mostly waiting for one middling site | |
| 1,000 traits, a third of them rare | `55f1b2c3` | first rows after 58 s; then 136,000, 131,000, 115,000 and 94,000 a second in four half minutes | 21 hours at their mean, and 27 at the last |
| the week with own PCs and the slow site | `55f1b2c3` | 91,000 and 88,000 in its third minute of rows, beside look-ups | |
| six look-ups at 141,000 rows a second | `69702133` | 16 to 39 s, with a median of 30 | |
| six at up to 91,000, with [pacing](look-ups.md) | `55f1b2c3` | 12 to 29 s, with a median of 15.5 | |
| eight on idle machines | `55f1b2c3` | 9 to 16 s, and 26 s for the first after the restart | |

Of six of the 1,000 traits, 728 rows were refitted, with a worst error of 8.7e-8. We cancelled the stretch with shared PCs before sampling it, so none of its rows was refitted, nor any of the lone scan.

We replaced the program in place for `55f1b2c3`. The next week's plans then took 91 s, which looked like a regression. But the new protocol had voided each site's saved missing calls, and that file's date showed that they were read again just then.
A second freeze with that program took 178 s. Its more sensitive vote set 2,208 sound variants aside at four sites, and at most 780 at one, which is 0.009%. The largest gateway had by then peaked at 3.7 GB.

**The whole week ran before some changes to what it uses:** the pacing, which acts only beside a look-up, the new vote, and the comparison of trends at admission. The stretches at `55f1b2c3` have those. The pass's kernels and rounds did not change afterwards, but for a flag that only masks set.

### What stands in the way of 45 minutes

1. **The slow site** waited for only 2% of the time. 45 minutes need about 0.48 ns a dosage.
2. **The rate after the outage** stayed near 141,000 while no site was steadily last. We think that the window of jobs over their latency binds there, and did not show it. 45 minutes need about 180,000.

This visit held 268 core-hours.

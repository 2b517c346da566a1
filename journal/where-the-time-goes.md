# Where the week's time goes

**The question.** At full size and under the default policy, how long does the week take, how far is that from the hardware's limit, and what do the machines do meanwhile?
One machine cannot say: it has 32 cores for the target's 112 workers, and no room for 2 TB of stores. The smallest cluster that answers it is [the target's own](the-whole-week.md).

Both runs had 620,000 people at 14 sites, 9 million variants, 30 scans with own PCs, and a new ledger. There were 112 workers of one core, 14 gateways of four and a coordinator of eight, on shared AMD EPYC hosts.
Links had 80 ms and 100 Mbit/s, which each pair of sites shared from the coordinator. The largest site's workers were stopped for 100 ms of every 150. Each is one run, and they were not alternated.
`bench/consortium phases` prints the tables from each node's counters, which were read every 3 s.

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

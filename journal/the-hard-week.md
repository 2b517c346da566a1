# The hard week at full size

**The questions,** written beforehand. Only separate machines can answer them, since the wait is that of 37 slowed workers with one core and 4 GB each, beside 75 others.

1. Where does the time of a week with hard traits go?
2. The slow site's workers take 1.6 to 2.1 times as long at full size as in the replay. Is that the machines, the slowing itself, or work that the replay leaves out? The replay therefore runs on those same machines: alone, all at once, and slowed.
3. What do the changes that follow from that gain, on the same machines and the same files?

## Before the changes, at `038303d7`

There were 128 machines, as in [the manual](../docs/scale.md), with 80 ms and 200 Mbit/s for each pair of sites. The largest site's workers ran for a third of the time, and there was no other fault.
**All machines were of the Zen 5 family, which multiplies at twice the width of the Zen 4 machines of the earlier runs.** So these figures cannot be set beside the projections of 73 and 189 minutes. Each is one run of four minutes, and no row of it was refitted.

| | `borealis --hard-traits` | `diverse --hard-traits` |
|---|---|---|
| variants, and the freeze | 2.5 million, 74 s | 0.5 million, 35 s |
| plans; first rows | 30 s; 50 s | 21 s; 43 s |
| rows a second, from the second minute's end | 114,000 | 48,000 |
| seconds lost to the start | 76 | 81 |
| **270 million rows, projected** | **41 minutes** | **95 minutes** |
| [the limit](where-the-time-goes.md#the-limit), as counted for Zen 4 | 17 minutes | 45 minutes with today's later reads, and 21 without any |
| the slow workers' CPU | 99 µs a row, or 0.47 ns a dosage | 232 µs, or 1.10 ns |
| chunks that they lent | 16%, at 420 Mbit/s | 17%, at 890 Mbit/s |
| peak GB: worker, gateway, coordinator | 1.5, 2.8, 0.3 | 1.9, 3.2, 0.2 |

In the next two tables, each cell gives `borealis` and then `diverse`. The stretches were cut off, so they have no tail.

| phase, in seconds from submission | half | 90% | all | the last |
|---|---|---|---|---|
| gateways have built the models | 32, 22 | 33, 23 | 33, 23 | no site stood out |
| workers have answered 20 requests | 47, 32 | 52, 33 | 53, 38 | the two largest sites' workers, which build the largest designs |

| machines | computing | network and system | disk | taken by the host | stopped | waiting | mostly for |
|---|---|---|---|---|---|---|---|
| the slow site's workers | 27%, 28% | 6%, 8% | 0 | 3%, 2% | 61%, 61% | 2%, 1% | the plans |
| the smallest site's worker | 67%, 42% | 14%, 13% | 0 | 7%, 4% | 0 | 12%, 41% | the start; the slow site |
| other workers | 66%, 30% | 8%, 8% | 0 | 4%, 3% | 0 | 22%, 59% | the start and the slow site |
| the slow site's gateway | 18%, 15% | 15%, 26% | 1%, 0 | 29%, 7% | 0 | 36%, 51% | its workers |
| other gateways | 17%, 10% | 10%, 8% | 1%, 1% | 12%, 11% | 0 | 60%, 70% | the slow site |
| coordinator | 3%, 3% | 12%, 8% | 0 | 25%, 10% | 0 | 59%, 79% | the slow site |

**The slow site's workers never waited once the scans were planned, so only less work there shortens these weeks.** Under `perf`, their 37 machines' busy time divided as follows. The shares leave out each machine's smallest symbols, which are a tenth.

| | first read and counts | later reads and Newton | decoding | the worker's other code | its system calls | the tunnel and other processes |
|---|---|---|---|---|---|---|
| `borealis` | 47% | 26% | 3.5% | 2.4% | 3.7% | 6.6% |
| `diverse` | 24% | 44% | 0.6% | 5.9% | 5.8% | 7.5% |

### The gap to the replay is the machines

We suspected loans, the lost chunk cache and the system. Then we ran the replay of `site01` on the slow site's own 37 machines, with six chunks of another seed. These are µs a row, as the median and the range.

| | `borealis` | `diverse` |
|---|---|---|
| the replay on six of them, one at a time | 101 (80 to 110) | not run |
| on all at once | 99 (86 to 160) | 224 (185 to 285) |
| on all at once, and stopped for two thirds of the time | 105 (85 to 154) | 238 (185 to 319) |
| **the week itself** | **99** | **232** |

So on the same machines, the week's workers take what the replay takes, within the spread between seeds. The slowing itself costs about 6%. The factor of 1.6 to 2.1 came from comparing two kinds of machine.
Each worker is one thread of a host that it shares with strangers, and the same replay varies nearly twofold between them. That is also why chunks must be lent. The tunnel takes a further 7% outside the worker's process.

This visit held 64 core-hours.

## After the changes

A second visit ran `038303d7` and the new code in turn, on the same 128 machines and the same files. **These were all of the Zen 4 family,** as in the runs that set the targets.
Each figure is one stretch of about four minutes, and each rate is a line fitted to the published rows after the first 60 to 130 s. The hosts' speed drifts, so differences of a tenth prove little. The week has the three covariate sets of `bench/consortium`, and three more for traits of one sex.
The projections of 73 and 189 minutes had 6 and 10 sets, and were of `e7129cda`.

| with hard traits | `borealis` | `diverse --exact-zeros` | `diverse` |
|---|---|---|---|
| variants | 2.5 million | 0.7 million | 0.5 million |
| the new commit, and the order | `c4044a11`, second | just before `c80869d1`, first | `fdd2c5d9`, first |
| rows a second | 74,000 to 93,000 | 60,600 to 70,700 | 29,600 to 33,700 |
| seconds lost to the start | 77 to 61 | 86 to 69 | 111 to 62 |
| **minutes for 270 million rows, projected** | **62 to 49** | **76 to 65** | **154 to 135** |
| the target | 60 | 15% less, which is 64: **just missed** | 155 |
| the freeze, in seconds | 72 to 54 | 38 to 33 | 49 to 34 |
| the share of chunks that the slow site lent | 17% to 6% | 14% to 7% | 19% to 14% |
| peak GB of its workers | 1.5 to 1.9 | 1.8 to 2.5 | 1.9 to 2.4 |
| peak GB of its gateway | 2.8 to 3.3, after an outage | 2.9 to 2.2 | 2.7 to 2.1 |
| the new code's refitted rows, and their worst error | 555; 1.2e-7 | 365 within 1e-6 | 368 within 1e-6 |

- The new `borealis` run still had [the wider series](fewer-later-reads.md#why-the-limits-were-taken-out), which gave it about 2%. Its rate from 100 s on was 104,000.
- The old `diverse` run reached 33,700 in its last 50 s, so only its shorter start is a clear gain.
- One more sampled row of each `diverse` run differed from the refit, by up to 2e-3. Both name a site under `SITES_SET_ASIDE`, whose dosages the refit had kept. `bench/consortium check` does not read that column, and we did not refit them without that site.
- These were the first runs of the new kernels with AVX-512.

On exact zeros, the new code's gateways had built the models after 27 to 29 s, and its workers had answered 20 requests after 30, 43 and 50 s (half, 90%, all).
The slow workers computed for 28% of the time, spent 5% in the system and 3% taken by the host, and waited for 1%. So they still set the pace.

### Faults

These hit the `borealis` runs.

| | `038303d7` | new | aim |
|---|---|---|---|
| the coordinator is killed, and restarted after 3 s | 45 s lost | no rows for 20 s, and 0 to 15 s lost | 20 s |
| rows a second after an outage of 80 s | not run | 155,000 | 180,000: **missed** |
| one site with 1% loss each way, CUBIC and 1,500-byte packets | not run; 6,000 rows a second were projected for `e7129cda` | 115,000, on 64 connections, which `doctor` named | under a half more time |

### Look-ups

With each pair of sites sharing 100 Mbit/s, four look-ups took 16.5 and 9.3 s, and 23.7 and 19.1 s with `--condition`. They began at 150,000 rows a second, but [slowed the week to 24,000](bugs/look-ups-slow-the-week.md).
After that fix, three in the `diverse` week took 23.3, 23.5 and 8.2 s, and left its rate at 33,000. That is too slow a week to prove the fix. **The aim of 10 s is missed.**

This visit held 142 core-hours.

## On one machine, beside 0.5.0

`bench/week.py` ran `e7129cda` and `c80869d1` in turn, three times, on the same 2,048 variants of 620,000 people. The machine had AVX2, and ran the three weeks and `bench/paper` side by side. The worst error was 8.9e-8.

| with own PCs | `borealis` | with hard traits | `diverse` |
|---|---|---|---|
| ns a dosage, all processes | 2.19, 2.15, 2.14 to 2.17, 2.18, 2.06 | 4.32, 4.35, 4.56 to 4.11, 4.14, 3.94 | 3.71, 3.54, 3.51 to 3.57, 3.51, 3.31 |
| the workers' part | 1.50, 1.49, 1.53 to 1.49, 1.46, 1.41 | 3.22, 3.24, 3.43 to 2.90, 2.89, 2.76 | 2.96, 2.82, 2.79 to 2.75, 2.70, 2.51 |
| a gateway's µs a row, median | 24.6 to 24.8 | 24.4 to 26.4 | 26.4 to 29.3 |
| the coordinator's | 34 to 41 | 36 to 44 | 41 to 50 |
| the largest worker's peak, GB | 1.19 to 1.35 | 1.26 to 1.43 | 1.37 to 2.03 |

So the easy week costs what it did, and the hard one's workers a tenth less. The coordinator costs a fifth more, probably for the striped links' copies and acknowledgements. The workers' memory is the chunk cache, which now uses what the budget has free.

The paper held 22 scans in its plan's order with both programs, on each of the seeds 2811 to 2813, and took one round. Of rows with a MAF under 1%, 23.5%, 22.4% and 23.1% were withheld, and now 25.3%, 22.9% and 25.0%.
On the first seed, the rows that are withheld in only one order of submission rose from 1.9% to 4.3%.

## What stands in the way

1. **The slow site's arithmetic.** Its workers never wait, the replay explains their time, and no change that is left is estimated at over 5%. The largest is [the wider series](fewer-later-reads.md#why-the-limits-were-taken-out).
2. **The start** still loses about 60 s against an aim of 45. Admission and null fits take 22 to 25 s of that, and the designs are built on a third of a core.
3. **A look-up** is still 38 to 104 serial rounds, so it needs fewer rounds and not faster ones.
4. **The freeze** gained a quarter, which projects to three minutes against an aim of two. The largest gateway still takes in all patterns of missing calls.
5. **The rate after an outage** is 155,000. One gateway's host took half of its cores then, and we did not separate that from the window.

The whole `borealis` week, whose target is 45 minutes, has not run on this code.

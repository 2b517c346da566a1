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

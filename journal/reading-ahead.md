# Reading ahead

**The problem.** In [the whole week](the-whole-week.md) the slow site's 37 workers set the pace, yet they idled for a fifth of their time in calm, for all of another site's ten-minute outage,
and for 60 to 140 s after their gateway restarted.

**Why they idle in calm** is argued, and was not traced. A job visits its four chunks' workers about four times, and each visit waits for the slowest of them and then for a round.
So 110 jobs keep about 220 requests at 37 workers. A closed queueing network of that size is busy for 220 / (220 + 36) of the time, which is 86%. Reaching 95% that way takes three times the window, and the gateways' memory with it.

## One rule for all three

A thread that no request wants takes the counts and the first read of the chunk that its scans reach next.

| option | outcome |
|---|---|
| The coordinator starts jobs ahead. | Their sums would wait at the gateway, 100 GB of them after ten minutes. Ruled out on paper. |
| The gateway sends tasks ahead, and workers keep the results. | Nothing is computed while the gateway itself is away or builds its models. Ruled out on paper. |
| **The worker follows each scan's counts, and goes on from there.** | Chosen. The gateway only names the scan's variants, and divides the chunks among workers that share a store. |

The results go to one unlinked file, with checksums in memory, so no crash leaves anything to clean up or to distrust. Second reads, sparse records and records with missing calls need the pooled mean, and are not read ahead.

A stored row takes about 1 kB. At a site of a few thousand people, loading it is no quicker than computing it. So the budget is in proportion to the people, and a site under 50,000 reads ahead only in gaps of two seconds.

At full size this rule first cost more than it gained. [The second visit](the-whole-week.md#the-second-visit) has the limits that it needed.

Two things had to follow. A chunk that has been read ahead is not lent or given to another worker for its first visits. And the gateway ignores the times of responses that reading ahead has shortened or delayed,
or the workers with the most spare time would have looked slow and stopped borrowing.

## Designs that outlive the gateway

A part's id is now a digest of its contents. A worker keeps its parts for 15 minutes after a link ends, and for one minute after a scan's end, which covers a scan that runs again after a decline.
The restarted gateway repeats every check and builds its models as before, and the worker recognises them. It still sends them again. Listing them in the worker's hello would save that traffic, but the gateway would then own parts that no model names.

## Measurements

`bench/slow_site.py` ran 30 scans of 60,000 variants, with nine workers at a third of their speed and 57,000 people at that site. The two programs alternated, twice each, at a load average near 200 on 32 cores.
The newer one also had a faster kernel for sparse records, so the seconds do not isolate this change.

| | turns filled | CPU seconds there | last row, seconds |
|---|---|---|---|
| calm, `cb68241b` | 96%, 96% | 116, 114 | 58, 60 |
| calm, reading ahead | 100%, 100% | 118, 117 | 60, 59 |
| its gateway restarts, and another is away for 20 s, `cb68241b` | 60%, 56% | 157, 156 | 96, 84 |
| the same, reading ahead | 55%, 53% | 138, 143 | 80, 80 |

So this rehearsal does not reproduce the full size's idleness, and shows no gain in calm. Its window has 4.8 jobs a worker, against 3. Its list is also so short that the workers had read nearly all of it ahead within the outage.
In one run, 26,740 of 29,040 reads had been used shortly before the end. A larger run on a quiet machine was cut short by our own time limit, and gave nothing.

**Two mistakes.** Workers with one store first got their shares in the order of joining, so a gateway's restart could swap them and waste every read. And `bench/marginal.py` pauses between its phases, which moved first reads into its start
and flattered its rate. It now runs without reading ahead.

## Every idle moment

**The problem.** A ten-minute outage still cost 460 s. The smallest worker's stock was capped at 139 MB, large sites stopped reading ahead while they used theirs up, and sparse records and those with missing calls were never stored.
Two limits had been added because a request waited for up to a second behind a chunk that was being read ahead.

| option | outcome |
|---|---|
| Pieces of 50 ms | At a large site that is one register of variants for a few scans, so all columns would be streamed several times as often. Ruled out on paper. |
| A thread of low priority | On a machine with spare cores, the worker would use more than its `threads`. Ruled out on paper. |
| **The reader stops between two spans of samples, and waits.** | Chosen. A request starts at once. If it wants the reader's chunk, it lends the reader its thread, and the result stays in memory. |

So the limits on small sites, on the lead and after a loan are gone. A stored row takes about 200 bytes, since [it is packed and needs no pooled mean](workers-fixed-cost.md). Only scans without site intercepts still leave out records with missing calls.
Counts and first reads are 78% of the largest site's work, so by estimate an outage cannot cost less than 130 s of 600.

**At full size,** at `cac5418c` and in calm, the slow site's workers filled their gaps. Those on quiet hosts began nearly all their chunks ahead, and finished them for a waiting request. The smallest site had stocked 2.5 GB after five minutes.

**On one machine,** `bench/slow_site.py --people 100000 --variants 30000 --workers 4 --factor 6` gave these seconds until the last row, at a load average of 150. The older program also had slower kernels.

| | calm | another site away for 30 s |
|---|---|---|
| about `6c84b624` | 217, 223 | 221, 234 |
| about `233db1a2` | 167, 170 | 165, 184 |

Both win back most of so short an outage, when nothing else is near its limit, and the runs are too noisy to show a gain. **A ten-minute outage at full size had not been measured when this was written.**

**Three mistakes.**

- A stock that fills in calm never gave its disk space back, so workers that share a disk with a ledger could have stopped it. A worker now drops its stock once that is four times the disk's spare room.
- A read that a request had awaited counted as made and never as used, which looked like 40% of wasted work. It now has a stage of its own.
- Unused early reads were first dropped by their distance from the latest request. One deferred variant would then have dropped all of them. They now go by age, and only when memory is short.

**The review.** Somebody else read the packing, the early reads and the turns, without running them, and found no wrong row, panic or deadlock. `gather` trusted that its replies were centred alike, and now checks that.
A lender stops reading ahead during each copy, which costs only time. The bounds of `sparse/rows.rs` were not part of that review. The kernels' tests check them against exact sums.

**An attack on the stocks** found nothing. A read is stored under the digests of its design's inputs and of its chunk, with the variants that the freeze has set aside, and a read that has filled a dosage is used only for the same fill.
A [rebuilt shard](worker-pool.md) is verified at every read. The tests had no site intercepts, with which records with missing calls are read ahead too. On real programs, such scans of a binary and of a quantitative trait outlived a
restarted gateway and a damaged store, and their exports equalled those of a fresh worker to the letter. That is now a test. By reading, a design of a replaced store with other people makes each reader pause for a minute, for up to 15 minutes, which costs only time.

## A larger stock for the smallest worker

**The problem.** [The week at `9424d0bf`](where-the-time-goes.md#the-whole-week-at-9424d0bf) was put down to the slow site, whose workers never waited. But after the outage the smallest worker bound it just as much.
Its 8.8 µs for each of the last 190 million rows, less what its stock saved, come to about 1,570 s, which is what they took. From the rate at which it used that stock up, a first read is about half of those 8.8 µs.
So each ten million rows of stock are worth about 40 s, and a faster slow site alone would hardly have shown. These are estimates.

The stock had stopped at 4.4 GB. Its memory allowed 12, so the cause was probably the rule that a stock takes half of the disk's spare room.

| change | its own gain in rows |
|---|---|
| A stock takes seven eighths of that room. It is still dropped when other files take three quarters of what it left. | 1.75 times, by arithmetic |
| Values follow each other in blocks of 64 KB, where each had been padded to 4 KB. Counts are stored as they travel. | 1.24 times: 175 bytes a row became 141, in one run each at a site of a few thousand people |

The price is that a disk which other files are filling loses its stock sooner. The reserve of 2 GB is untouched.

**What else we looked for at the slow site.** Its CPU beyond reading ahead is nearly all later reads, at 17 of 88 µs in the replay, and Newton-Raphson rounds.

| suspect | finding |
|---|---|
| Page faults from the allocator's purging | A worker at about 200,000 people made 50,000 in 45 s, and its kernel took 2.8% of its time, a third of that in copying from the store. At full size the rest of the system time was the tunnel and the host's monitor of memory. |
| Loading tiles for few rows | It is a fifth of the later reads. Holding requests back to fuse three chunks would save about 2% of the worker, by estimate, and lengthen every job. Not built. |
| Lending | A copy costs each of two workers about 5% of a chunk, by estimate, so 2% while a fifth are lent. |
| The smallest worker's allocations and copies | In a profile with stacks, no caller had over 1.1%. |

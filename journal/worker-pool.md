# The worker pool: slow workers, restarts and memory

## A slow worker with a shard of its own

Every batch touches four chunks, and a shard had one reader, so the slowest worker set a site's pace.

- **Overlap the shards.** At full size the disks allow about 30% of overlap, which the prototype's simulator
  found too little for a worker at a third of its speed. Not built.
- **Let workers fetch from each other.** They would need to listen, and to know each other's keys. Not built.
- **Lend chunks through the gateway** (chosen). A worker with nothing to read ahead gets a copy of the newest
  chunk in the longest queue. The copy is an ordinary query, and the borrower only becomes one more worker
  that may take the chunk's tasks. So retries and speculative execution needed no new case. The borrower
  checks the copy against the freeze's digest, and keeps up to 128 MB a thread for the later visits.

`bench/slow_worker.py` runs ten scans of 24,000 variants with three workers at the largest of three sites.
The lost share alone would make the slow run 9/7 as long. These are single runs of a development build, with a
load average of about 200 on 32 cores, so only the large differences mean anything.

| | even, seconds | one slow, seconds | over the lost share |
|---|---|---|---|
| shards, no lending | 40.4 | 81.6 | +57% |
| shards, lending | 53.7 | 71.5 | +4% |
| shards, lending, a later run | 25.9 | 32.1 | -3% |
| a shared store | 63.6 | 52.5 | -36%, because the machine's load fell |

The benchmark's first form stopped and resumed each worker every 30 ms. On a busy machine the signals came too
late for that, all three workers ran alike, and the result looked better than the lost share. It now uses 300 ms.

## Stragglers at full size

In [the second visit](the-whole-week.md#the-second-visit), two workers that were slow to build their designs halved the week's rate, and the slow site was only 82% busy afterwards.
We ran the real scheduler in virtual time with 37 model workers, which only wait and read ahead ([the patch](../experiments/lending-model/knobs.patch)). A job visits four chunks six times, for 1.85 s each.
We do not know how long its rounds take at full size. At 0.7 s after each visit, only the stall cost anything. The table has 2.8 s, the least that we tried at which the workers were clearly idle.
Each figure is the percentage of the workers' remaining capacity that became rows. Every line after the second adds one change to the second.

| | even | five at half speed, changing | the same at a quarter | two stalled for 190 s | chunks lent, at half speed |
|---|---|---|---|---|---|
| before, with 110 jobs in flight | 97 | 91 | 86 | 69 | 4% |
| **copies have a lane of their own, which an overdue request does not close** | 97 | 91 | 86 | 97 | 4% |
| lend after the time of one request, not three | 96 | 92 | 87 | 96 | 9% |
| lend after 100 ms | 94 | 91 | 86 | 94 | 15% |
| two requests at every worker, not three | 97 | 93 | 89 | 96 | 9% |
| slow workers may borrow | 97 | 91 | 87 | 97 | 4% |
| 32 copies in transit, not 8 | 97 | 91 | 86 | 97 | 4% |
| no pause in reading ahead after a loan | 97 | 91 | 86 | 97 | 4% |
| small requests are overdue sooner, as before `59a43dac` | 97 | 91 | 89 | 97 | 4% |
| 127 jobs | 100 | 98 | 97 | 100 | 6% |
| **165 jobs, which is four a thread** | 99 | 100 | 100 | 100 | 17% |

So the stall was lending's fault, and our guess that the idle time was too is wrong in the model. Workers idle when too few jobs are at their site, and then no queue is long enough to borrow from.
The window's allowance went from three jobs a thread to four. Its limit in bytes is unchanged, and still bounds the gateways' memory. The model's rounds were fitted and not measured, and **the full size did not confirm its gain.**
One stretch of four minutes each gave 60,500 rows a second with both changes and 57,900 without, which is within the noise. The slow workers used 87% of their allowed time, against 85%, and the network took the rest of it. So most of the time that looked idle was not.
They lent 5.7 of 16 chunks a second, against 4.0, and the gateway grew no larger.

Reading `59a43dac` and `99fa3837` again found nothing that changes a row. We left three small things:

- A request that takes over 2 s looks like a long gap, so its worker may claim two chunks beyond the lead of 256.
- A chunk that has only been claimed counts as read ahead, so its first read is not lent until its worker is overdue.
- A holder whose disk hangs can occupy all eight copies in transit. Nothing more is then lent, while others stand in for it.

## Naming the slow worker

A mean latency is misleading, because a worker's queue and its kind of task both change it. The gateway instead
counts the time for which each worker's threads had work, for each kind of task, and compares the cost of a row
with each other worker's. The median of those ratios is the worker's relative speed. In the runs above it read
0.56 to 0.62 for the worker at a third, because it also remembered the even run before it.

## A coordinator's restart

Models belonged to the link, so a restart built all of them again and sent every design to every worker. They
are now found by their plan. When a link ends, its models are kept for 15 minutes, within the memory that one
coordinator may use. Keeping every model for some time after its last use would have been simpler, but a second
set of scans would then share the workers' memory with the first.

## Memory

A group is prepared from the designs as they arrive, and a scan's own rounds read another layout. Keeping both
would double the largest part of a worker's memory. A design is therefore converted when its first single task
arrives, and converted back for a moment if a later group needs it.

With 30 scans at a site of 212,000 people, a one-thread worker peaked at 0.78 GB on one chromosome of a list of 3,000
variants, and at 1.53 GB on six. Making the allocator return large blocks at once lowered that only to 1.27 GB. On a
million variants it peaked at 1.67 GB. So the aim of 1 GB is missed. Each design is 24 MB, and
sending thirty to each of 37 workers took 80 s. The members' columns are nearly all combinations of the same
covariates, so sending and keeping those once should cure both. That has not been tried.

## Deeper queues at small stores

Once [small stores' requests shared slots](lone-scans.md), the model of the slow site missed its limit of a tenth over the ideal time. It had listed no people, so it got the
deep queues of a small store with the long tasks of a large one. It now lists 200,000. A small store with several workers and long tasks may therefore lose more to a slow worker than it did. We have not measured that.

## A vanished worker

At full size each lost worker stopped the whole week, for 85 to 290 s. Jobs that needed its chunks waited at the gateway, and soon filled the window.

- **Stripe the shards by job.** A job of four batches has 16 chunks, so it touches a given shard always at a site of up to 16 workers, and 43% of the time at 37. Stripes of 16 chunks would cure that.
  But a job would then run on one worker, and the window would have to hold several jobs for each of them, which is four times the memory. Every stored shard would change too. Not built.
- **Hand jobs back, and probe.** It needs no further message, but parks whole jobs, which is all of them at a small site.
- **Tell the coordinator which chunks are missing** (chosen). It leaves their variants out of new jobs, whatever the layout. A running job is handed back only once a fit really waits for such a chunk,
  so one that has done its reads finishes. The coordinator learns how the site has divided its store.

A gateway that restarts meanwhile takes the manifest that it remembers, if the remaining stores agree with it. At first it waited until every chunk could be read, and so stopped the week again.

A worker whose disk hangs while its link lives does not count as missing. Its site would then owe no answer, and so would never time out.

**Rebuilding.** A stand-in already encoded each chunk whole, to verify it, and then threw it away. It now writes it beside its store. The copies are in no index, so no freeze, repair or stored format knows of them.
Chunks were dealt round robin, which moved nearly all of them whenever a second worker came or went. They are now dealt by rendezvous hashing.

| workers' CPU, with one of two VCF shards of 6,800 people, in single runs | both shards | first scan without | next scan |
|---|---|---|---|
| before | 0.39 s | 3.76 s | 4.14 s |
| with rebuilt chunks | 0.46 s | 1.94 s | 0.36 s |

The first scan gains too, since its later visits read the copy. Rebuilding in the background was not built: a pass reads each chunk anyway, and idle workers have reading ahead to do. Rebuilt chunks are not read ahead.

**Opening the files** takes a pass over all variants. At first a stand-in's chunks counted as readable meanwhile, so their jobs filled the window again, and the stand-ins' requests became overdue.
We saw this by reading, since synthetic shards at full size have no files. The chunks now stay missing until the stand-in has read one of them, and the files stay open until all are rebuilt.

A second person read the rebuilding for wrong dosages, without running it, and found none. They found that a deletion could remove a file that was being written, that one full disk stopped a chunk's rebuilding for good, and that a read in
flight could leave its copy after the holder's return. The store now keeps the list of wanted chunks under a lock, and tries a full disk again after five minutes.

## The scheduler's own cost

With 37 workers, the task that assigns work took a quarter of a core at full size. For every event it asked each worker about each queued chunk, by a binary search among 1,900 digests. A bitmap of chunk numbers now answers
first, and loans are considered at most every 20 ms.

The model of the slow site shows little of this. Over 200 virtual seconds with 70,000 chunks, the whole test took 3.97, 3.99 and 4.37 s before, 3.37, 3.52 and 3.96 s with the bitmap, and 3.58, 3.50 and 4.19 s with both.
Its workers read nothing ahead, it has no deferred rows, and its inventories stay in the processor's cache. The interval gains nothing there, and stays only because it bounds the cost.

A worker now takes a chunk's first reads with its counts for any number of scans. So the first reads go to whoever counted, and are lent only if that worker is overdue.

## A worker that vanishes under load

Eight scans of 60,000 variants ran at four sites, of which the largest had six shards. One of its workers was stopped in mid-scan, as a lost machine would be. These are single runs on a busy machine.

| | longest wait for the other chunks' rows | the lost shard's rows |
|---|---|---|
| without genotype files | 9 s | within 3 s of the worker's return |
| with them | 6 s | 35 s after the stop, of which 20 pass before a stand-in is asked |

All eight exports were identical to those of a run without faults. The wait is the 10 s until a silent link counts as lost, less the work that was in hand. This has not been run at full size.

At full size, two lost shards' rows took 330 s on their replacements, against a target of 30. Those shards are drawn and have no files, so no other worker could stand in. We infer that most of that time went on the new machine, its shard and its designs.
The waiting chunks themselves are shared: with eight model workers, they take 0.35 of the time that their holder would need alone.

A ten-minute outage of another site cost about 270 s, against a target of 120. The stock bounds what a site can do meanwhile. It has half of the smallest worker's free disk, or about 40 million rows, and no later reads.
Two thirds of the disk would save about 40 s, and one stored value for a chunk's counts and first read about 15. Both are estimates, and neither was built.

## Loans from a worker with one core

At full size, with every stock full, the week stopped at 155,000 rows a second. Two of the slow site's workers were on hosts 2.6 times slower than the rest, and the other 35 were idle.
One of the two spent its whole core on lending 1.65 chunks a second, although its own share was 1.1. So a copy cost it 200 ms, which is as much as the chunk's second reads, and it copied some chunks twice.

The model of the slow site had given copies a core of their own. It can now charge them to the lender and the borrower: 230 and 180 ms, beside 800 for a first visit and 200 for second reads.
These are thousands of rows a second for 37 model workers and 164 jobs in flight, from [one run each](../experiments/lending-model/one-core.patch) in virtual time. Each line after the second adds one change to the second.

| | even | two at 0.38 | all from 0.4 to 1.2 | a seventh at half, in turn | one at 0.15 |
|---|---|---|---|---|---|
| **with full stocks:** before | 468 | 203 | 220 | 259 | 118 |
| **only a first visit is worth a loan, unless the holder is stuck** | 472 | 226 | 230 | 281 | 150 |
| the holder leaves a lent chunk to its borrower | 472 | 226 | 230 | 281 | 150 |
| **without stocks:** before | 137 | 129 | 110 | 121 | 117 |
| only a first visit is worth a loan | 137 | 129 | 110 | 121 | 117 |
| the holder leaves a lent chunk to its borrower | 137 | 129 | 110 | 120 | 117 |
| that, and lending after one request's time | 137 | 129 | 111 | 121 | 117 |
| that, and at most two copies from one holder | 137 | 128 | 111 | 121 | 115 |

Only the first change was kept. Its real form still lends for a later visit of over a thousand second reads, or of 128 Newton-Raphson steps, as Cox scans have. Without stocks the newest task is a first visit anyway, so
nothing changes there, and the site is within 2 to 12% of its workers' sum. What it loses is the copies themselves. **None of this has run at full size.**

## Responses that waited for another run

Each request waited for a thread and then ran the oldest group, even if an earlier run had already taken it along. So the responses of a fused group left one by one, each after a further run, and each in a packet of its own.
A request now responds as soon as its run ends. A link's writer also lets the other ready tasks queue their frames first, since the runtime would otherwise run it straight after the first of them.

We found this by reading. On one machine the smallest worker is never saturated, and its 6 to 7 context switches for a thousand rows did not move. So the gain is not measured.

# The whole week on separate machines

**The question.** With 620,000 people, 9 million variants and 30 scans under the default policy, what sets the wait for the last scan: the slow site's
workers, a gateway, the coordinator's link, the window of batches, or the keepers? One machine cannot say. It has 32 cores for the 112 that the target
gives the workers, and 250 GB of disk for 2 TB of stores. A short run there also hides whatever grows with the ledger, such as refilling a lost database.

**The smallest cluster that answers it** is the target's own. A worker's machine has 32 GB of disk, so the stores need about as many machines as the
target has worker cores. Each one-core worker draws its own shard of about 18 GB, so no variant is repeated and nothing is scaled down.
That took about three minutes, and a freeze two. [The guide](../docs/scale.md) has the newest results. The first visit's runs held 412 core-hours.

## The stretches

Each line is one run of a few minutes with own PCs, in which the largest site's workers were stopped for 100 ms of every 150. They were not alternated, and the hosts' load changed.
Builds before `4a0357ba` were incremental, which inlines less, so that line's gain is not all the code's.

| commit | jobs in flight | rows a second | ns a dosage there | share of their allowed time used | first rows |
|---|---|---|---|---|---|
| `7837256d`, gateways of 2 cores | about 66 | 31,000 | 1.46 | 78% | 133 s |
| `f57ab40e`, of 4 cores from here on | 32 | 27,000 | | 63% | |
| the same | 64 | 32,000 | | 73% | |
| `4a0357ba` | 128 | about 42,000 | 1.14 | 87% | |
| the same | 96 | about 44,000 | | | |
| `afeab8f4` with the wider window | about 110 | 47,000 | 1.0 | 84% | 103 s |
| `590c301e` | about 110 | 51,000 | 0.92 | 81% | 105 s |

From the last stretch, 238 rows of two scans were refitted, with 0 problems and a worst error of 9.1e-08. From that with shared columns it was 66 rows, with none and 1.0e-07.

**The window.** A job reads four chunks and spends most of its time waiting for rounds, so 37 workers need many jobs. We fixed the number through a file that a trial build read, and then raised the
allowance from 1.6 to 3 jobs a thread and dropped the floor of 140 bytes a row, which would have left 47 jobs. Going from 32 to 64 jobs gained about a sixth by itself. The step beyond 64 was timed only with newer code,
and 96 could not be told from 128. The cost is memory: gateways held 2.3 GB at 64 jobs, and 3.1 GB at 128. The whole week's build still had that file's hook, but no file.

**Where the workers' time went** at `4a0357ba`: 45% to second reads, 34% to the first read's integer product, and 4% to Newton rounds. These processors multiply bytes at half the width of those on which the kernels were tuned.
The product alone takes 0.4 ns, and the target leaves 0.52 for everything.

**The limits behind that one,** with the slow site let go:

| set-up | rows a second | what was full |
|---|---|---|
| `7837256d`, gateways of 2 cores | 45,000 | the gateways, at 19 µs a row and 9 more in the network; they got 1.3 KB a row from their workers |
| `afeab8f4`, gateways of 4 cores | 61,000 | the smallest site's only worker, at 12 µs a row for about 4,400 people |
| and one more worker at four small sites | 96,000 | nothing wholly; the busiest workers' machines were at 86% |

So cores shared out in proportion to people leave a small site too few. The 1,000 traits are projected from the second line, and a larger share of rare traits would make them slower.

**A lone scan** gave 12,500 rows a second at `d7aac22e`, with nothing full: a job took 3 s, so the window never grew. Jobs of eight batches and the wider window together gave 22,000.
Reading each chunk once (`f6e35d9d`) did not move that. It then waited for the smallest site's worker, and for one slow machine that spent its time lending 400 Mbit/s of chunks.

## The whole run

We had three hours. At 47,000 rows a second the week could not end in them, so we chose between all the conditions on part of the genome, and all of the genome with one condition relaxed. We chose the second, because the
slow site's rate is steady and projects well, whereas memory, the ledger and the scans' ends do not. Those held up:

- The rate did not fall as the ledger grew, and the last scan ended 8 s after the first.
- The ledger ended at 6.7 GB, with 18 million rows of earlier stretches. The sites' copies took 0.8 to 3.8 GB.
- A gateway's peak crept from about 3 GB after three minutes to between 4.3 and 5.1 GB. [The likely cause](row-cost.md#where-a-gateways-memory-went) was found later. At `590c301e` it was 2.5 GB after five minutes.
- The refit covers rows with an estimate. Withheld rows were only counted.

The week with own PCs ran to its end in **74.7 minutes**, at `afeab8f` with the window of `8a175cc`. **This run was easier than the target's:** the largest site was slow for only four minutes, and
after thirteen the four smallest sites got one more worker each. It then published 96,000 rows a second. The sites had fitted these null models before.

| fault | time lost |
|---|---|
| the largest site's gateway lost power | 60 s |
| one of its workers lost power | too little to see |
| the coordinator lost power and its disk, after 117 million rows | 50 s |
| a site's gateway was away for ten minutes, and returned with an empty disk | 10 minutes |
| two workers' machines vanished, and their shards were drawn again | 5 minutes each |

| | |
|---|---|
| rows | 270 million, each variant once in each scan; 0.7% withheld, and the rest with an estimate |
| exported before a fault, from three scans each time | 38 million rows, all unchanged at the end |
| refitted on the pooled data | 3,622 estimates from all 30 scans, the extremes among them: none wrong, worst error 1.0e-7 |
| CPU: workers, gateways, coordinator | about 51, 10 and 0.4 core-hours |
| peak memory: worker, gateway, coordinator | 1.6, 5.1 and 0.7 GB |

Twenty look-ups during it took a median of 23 s and at most 35 s. A stretch with all columns shared gave 40,000 rows a second at `590c301e`.

**A wrong guess.** An early refill of the coordinator's log ran at 3,300 entries a second, from which we expected 80 s in mid-week. It took 31 s for 268,275 entries, so we changed nothing. Rows came back in the background.

**Four machines vanished,** three of them during this run. Synthetic shards have no input files, so no worker could stand in, and each lost worker stopped the week until we had noticed and drawn its shard again.
The third was the gateway that we were about to cut off. We kept its replacement down until ten minutes had passed, so the outage was a lost disk, and no partition was tested. The exports for that fault were taken during the outage.
The site rejoined without any command. While the week waited, a second consortium on the same stores timed the lone scan, with two of its gateways on one machine. The last stretches and the idle look-ups ran on that one too.

A power loss dropped the unsynced writes of a gateway. A worker's store was not on such a disk, so its power loss was only a kill.

## What is left

- **A start costs 100 s at the slow site,** and so does its gateway's restart, because every worker builds every scan's columns again.
- **Look-ups** take twice as long at 620,000 people as in the small benchmark, and `--condition` adds about 5 s.
- The twentieth idle look-up was cut off by our own time limit.

## The second visit

**The question.** Since `590c301e`, both reads and a row's fixed cost have become cheaper, idle workers read ahead, and designs outlive a gateway's restart. What is the rate now under all the stated conditions,
what is full, and does reading ahead win back an outage? One machine cannot hold the 18 GB shards beside their stocks, nor show how 37 unequal machines share a stock. The set-up is the same as before.

It held 186 core-hours. Each line is one stretch with own PCs and the slow site. They were not alternated, and the hosts were busier than before: about five of the 37 slow workers lost half of their time
at any moment, and which ones kept changing. **Differences of a tenth are within that noise.** The last four changes were built before a rebase, the very last on `7870a75e`, and are named by the commits that they became.

| commit | what changed | rows a second | what we saw |
|---|---|---|---|
| `6cf2c0cf` | cheaper reads | 60,000 | 0.71 ns a dosage. The slow site never read ahead: it kept a twentieth of a 252 GB disk free, and had 7 GB. |
| `2ae8a91b` | the ledger's reserve of 2 GB instead | 58,000 | Its workers were always busy, and no faster. A quarter of the chunks were lent. |
| `7381051d` | lend once, and only after a longer wait | 55,000 | No gain by itself. About 80 requests a second went overdue. |
| `59a43dac` | small requests get the time of the large ones before them | 52,000 | None went overdue. This was after an outage, with 1.5 GB in stock at each worker. |
| `99fa3837` | in short gaps, read at most 256 chunks ahead, and never beside a request | 63,000 | Measured over 94 s. The stock stays small, and a large one is used up. |

So in calm, reading ahead has **no gain that we could show.**

**Why a stock did not help.** A chunk read ahead takes a slow worker over a second, and cannot be interrupted. With a stock, requests are short, so gaps are many, and each gap began another read.
Workers made 16 reads a second and used 11, while every visit of every job waited behind one. The window then set the rate. Our first guess had been the loans.

**Outages.** The long one was a five-minute partition, during which the slow site's gateway also lost power. A minute after it, another gateway's machine vanished for four minutes, and returned empty.
The slow workers read ahead at 120,000 rows a second throughout and kept their stock, but won nothing back, for the reason above. After the fix there was time only for 60 s. The rate was then 70,000 for 139 s, by when the median
stock was back to 21 MB, so 45 s were lost. While the stock lasted, the median slow worker used under half of its time. The stragglers had the least stock, and the smallest site's machine was 81% busy.
We did not separate those two causes. **A ten-minute outage has not been run with the fix.**

**A start still costs 100 s.** Planning ends at 18 s, and a worker builds its designs in 25 s, a quarter of it in page faults. In the last stretch two stragglers took 80 and 130 s for that. They had overdue requests, so the gateway
sent them nothing more, not even a request to lend a chunk, and the rate stayed near 30,000 until they were done. Exempting copies from that limit is the next thing to try.

**The smallest site's worker** has a flat profile: 37% in vector kernels, 16% in allocating, copying and clearing, and 10% in the system. Its stock is capped at 135 MB. The 1,000 traits are now projected from its limit.

**The lone scan** ran for 100 s, and waited for a site of two workers, one of which lost 57% of its time and lent 25 chunks a second. It ran before the last fix, so we cannot rule out that the code has a part in its fall.

**Memory.** The slow site's gateway peaked at 2.6 GB after eight minutes at `6cf2c0cf`. In the last stretch it went from 2.1 GB after three minutes to 2.3 after nine, and its workers from 1.3 to 1.4. That is too short to show whether the creep is gone.

**Checks.** 1.7 million rows were exported before faults, and all were unchanged after them. Refits from the second, fourth and fifth lines and the lone scan covered 1,303 rows, with no problem and a worst error of 1.3e-7.

Two machines vanished in the hour. A worker's cost under four minutes, 100 s of them for its shard. They took the time meant for shared columns, which were not run. The unattended week was rehearsed only on one machine, with 20,000 people.

## The third visit

**The questions.** No week has run to its end under all the stated conditions, so its time is only a projection. How long does it take, what does each fault cost, and does reading ahead win back a
ten-minute partition? Is the gateways' memory flat for that long? And did the lone scan fall from 22,000 to 9,700 rows a second because of its host, or because of the code?
The stores alone need the target's 112 workers, so the set-up is the same again.

### Stretches before the week

Each ran once, for three to five minutes. The weeks had the slow site, which has 212,000 people. The smallest has 4,500.

| commit | load | rows a second | ns a dosage at the largest site | µs a row at the smallest, and in its network | what was full |
|---|---|---|---|---|---|
| `1ea75600` | a lone scan | 18,400 | 2.7 | 37 and 9 | the smallest site's machine, at 96% |
| `1ea75600` | the week, all shared | 46,400 | 0.95 | 11.8 and 3.1 | nothing wholly; the slow workers used 76% of their time |
| `1ea75600` | the week, own PCs | 57,900 | 0.82 | 11.9 and 2.6 | the slow workers used 85%, and the smallest site's machine 98% |
| `faeb1555` | the same, with four jobs a thread and stragglers that lend | 60,500 | 0.84 | 11.6 and 2.3 | 87% and 95% |

A machine's share includes what its host took, which was a ninth at the smallest site. The last line's gain is within the noise, and a start still cost 90 s.

**Reading ahead did not slow the lone scan,** as we had suspected. It waited for the smallest site's worker, which read nothing ahead, while the large sites' workers were a third busy.
Its rate follows whichever small site has the worst host, so the 9,700 was most likely that host's doing.

### The week under all its conditions

It ran at `9aee8176`, on a new ledger, so no null fit was reused. Each gateway could send 100 Mbit/s, and each pair shared 100 from the coordinator, which is less than the target allows.
The stretches above had 200 each way for each pair. A fault's cost is the time until the rate was steady again, less that stretch's rows at 62,000 a second.

| minute | event | cost | what we saw |
|---|---|---|---|
| 0 | the start | 90 s | Planning ended at 18 s, and the first rows came at 69 s. |
| 4 | a worker's machine vanished at the second site | 290 s | We took four minutes to replace it. |
| 6 | the slow site's gateway lost power | hidden by the last | So we repeated it at minute 57. |
| 12 | one of its workers lost power | none seen | It had a stock, like the others. Its store is not on a disk that drops unsynced writes. |
| 13 | a second worker's machine vanished | 85 s | |
| 18 | the third site was cut off for 600 s | 602 s | Rows came within 10 s of its return. |
| 37 | the coordinator lost power and its disk, after 73 million rows | 50 s | The log's 146,305 entries took 23 s. The rows were all back 200 s later. |
| 57 | the slow site's gateway lost power | 50 s | |
| 60 | a third worker's machine vanished | 100 s | |
| 82 | a fourth | 170 s | |
| 97 | a fifth, during the tail | 350 s, the whole pause | We took four minutes to replace it. |

**The last scan ended after 105.2 minutes,** against a target of 55 and our projection of 86. Without the vanished machines it would have been about 89. Synthetic shards have no input files, so no worker could stand in for those.

**The tail was a surprise.** The 24 common and quantitative scans had ended at 94.4 minutes, when the six rare traits still lacked about half a million rows. Those came at 1,500 a second, which took five more minutes.
The rarest trait had been 1.7 to 2% behind in every export from minute 5 on, so its deferred variants seem to make almost no progress while the batches run. In the tail the smallest site's machine was 91% full, and the slow workers were nearly idle.
We did not find the cause. Our guess is that a job of 512 deferred variants touches hundreds of chunks, so each of its rounds waits for the longest queue of all. The first visit had no tail, and its largest site was not slow.

**A lost worker of seventeen slows the week gradually.** Jobs that need its chunks pile up in the window, and the rest go on, so the rate halves after about a minute and reaches nothing after three.

**Reading ahead won back two of the ten minutes.** During the partition the slow workers read 125,000 rows a second, and stocked 1.7 GB each. The stock lasted 23 minutes, in which they used under half of their time.
But the rate rose only from 62,000 to 68,000, because the smallest site's machine was then 97% full. That separates the two causes that the second visit could not.
Its own stock was full at 139 MB. With a second core there, the first visit's 96,000 rows a second would win back about six minutes, by our estimate.

**Profiles in the steady state.** A slow worker spends 41% in the first read's integer product, 29% in later reads and 4% in decoding. The smallest site's worker has no function above 6%.
The slow site's gateway uses 1.3 cores, twice the others', and about a fifth of that goes to choosing loans (`can_fit` and `lend_to_idle_workers`). It has four cores, but one task does that work, so a site of many more workers may meet it.

**Memory no longer creeps.** Gateways held about 2 GB at minutes 4 and 70, and none passed 2.5 GB. The ledger ended at 6.2 GiB.

**Checks.** No scan's count of rows ever fell. Three scans were exported six times, and all 30.8 million rows were unchanged at the end. The refits cover rows with an estimate, and withheld rows were only counted.
The finished scans were checked on the gateways' machines during the last four minutes. From the stretches, 120 rows of the lone scan and 379 with shared columns were refitted, with no problem and a worst error of 1.2e-7.

The visit held 430 core-hours. The week took the time meant for idle look-ups and for later commits, so **nothing after `9aee8176` has run at this size,** and no lone scan after `1ea75600`.

**Mistakes of our own.** The unattended week asked for its freeze only once, which fails while workers still draw their shards. It now asks again.
And when we wiped the consortium for a fresh start, we forgot the analyst's remembered position, so the coordinator rightly refused to serve.

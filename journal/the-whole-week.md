# The whole week on separate machines

**The question.** With 620,000 people, 9 million variants and 30 scans under the default policy, what sets the wait for the last scan: the slow site's
workers, a gateway, the coordinator's link, the window of batches, or the keepers? One machine cannot say. It has 32 cores for the 112 that the target
gives the workers, and 250 GB of disk for 2 TB of stores. A short run there also hides whatever grows with the ledger, such as refilling a lost database.

**The smallest cluster that answers it** is the target's own. A worker's machine has 32 GB of disk, so the stores need about as many machines as the
target has worker cores. Each one-core worker draws its own shard of about 18 GB, so no variant is repeated and nothing is scaled down.
That took about three minutes, and a freeze two. [The guide](../docs/scale.md) has the results. All the runs together held 412 core-hours.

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

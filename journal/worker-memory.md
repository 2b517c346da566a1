# A worker's memory

**The problem.** A worker divided `memory_mb` by five estimates, and [took up to three times as much](bugs/memory-is-estimated.md). Each estimate sat beside its allocations, and whatever had none was free.
One of them also left the full-size week without a chunk cache.

## The options

| option | outcome |
|---|---|
| Better estimates | Not tried. The kernels have dozens of buffers, and two were changing as we worked. The last round of better estimates was [this bug's predecessor](bugs/unbounded-worker-replies.md). |
| A reservation that each holder keeps with its buffer | Designed, and dropped. Designs share tables and grow lazily, so their sizes would have been estimates again. Sample ids, imports and the index of reading ahead would still be free. |
| Resident memory as the count | Not tried. It includes freed pages, so evicting would not lower it, and no test could rely on it. |
| **The allocator counts what exists, and work reserves only what it will add** | Built. No holder counts anything, and a wrong bound is wrong only while its step runs. |

[The count](../crates/core/src/allocation.rs) adds the pages that begin within a block, so that most small blocks touch no shared counter. A counter for each thread would drift whenever a thread ends.
Designs were mapped, and had to move to the heap. The allocator asks for huge pages there too.

A running step counts twice: for its reservation, and for what it has allocated so far. So a step first evicts only what is cheap, and then waits. It evicts designs only when nothing else runs and the count is exact.
The design that was prepared last goes first, because requests use the designs in turn.

**Deadlock.** A request reserves its records, and later its runs. A run waits only for other runs, which need nothing more, and reads leave room for the largest run that waits.
Reading ahead can stand still for ever, so it never waits and is never waited for. A request reserves before it takes a chunk's read lock. The other order could deadlock with a reader that a request awaits.
One reservation for both stages would be simpler, but every queued request would then hold a thread's buffers.

**Borrowed chunks are not evicted,** as we first meant them to be. A worker that lacks a chunk opens the genotype files for it, which can take minutes. The gateway lends it at most an eighth of its memory instead.

## The bounds

[A script](../experiments/worker-memory/needs.py) compares each step's peak with its reservation, for 15 kinds of scan. It ran with 3,400 to 85,000 people at the site, on dosages, hard calls and floats with a quarter missing.

| step | largest share of its reservation |
|---|---|
| reading records | 0.97 |
| preparing a design | 0.83 with six copies of the columns. A wide one takes 4.5, or 5.9 for Cox, so the bound is now five or seven. That gave at most 0.84 with the later kernels. |
| a first read | 0.65 |
| later reads | 0.61 |
| Newton-Raphson and Cox rounds | 0.20 |
| queries | 0.87 |

These bounds are tuned, and not proved. A first read's list of missing calls had a second copy, which is gone. What is left takes up to 75 MB, and is reserved from the chunk's table.
Dividing a group by its missing calls was not built, since a site with 5% of them would stream its columns three times.

Two wide models ran with the least memory that admits them. They peaked at 949 MB of 1,340 and 951 of 1,300, so the refusal has about a quarter to spare.

The week below also ran once with 900 MB. The worker peaked at 702 MB and took 37 s of CPU, against 740 MB and 86 s before. Faster kernels account for some 5 s of that gain, by the runs with 4 GB.

## Freed memory

We first took an eighth of the memory to cover what the allocator keeps. That was wrong. These are single runs with many missing calls, four threads and a limit of 400 MB.

| freed memory is returned | resident peak, MB |
|---|---|
| after 4 s, as usual | 373 and 437 |
| that, without huge pages | 388 |
| at once from 64 KiB | 259 |
| always at once | 198 |
| **at once while the worker is near its limit** | 261 |

Returning it always [costs up to a third more CPU](row-cost.md#returning-memory-sooner), so [a worker does that](../crates/worker/src/purging.rs) only while its resident memory and twice its reservations exceed the limit.

A gateway's scores showed a second cause. With their weights under a budget it had 39 MB allocated, and still 469 resident. Tokio's blocking pool takes its threads in turn, so none of 65 was idle for ten seconds, and each kept its own free pages.

| an idle thread ends after | threads | resident peak, MB |
|---|---|---|
| 10 s | 65 | 469 |
| 10 s, and freed memory is returned at once | 49 to 64 | 187 |
| **0.5 s** | 10 to 17 | 178 |
| 0.02 s | 10 to 14 | 159 |

In five pairs of runs of the week below, half a second changed neither the gateway's CPU time (30 to 34 s) nor the worker's beyond the noise. The gateway peaked at 1,120 to 1,190 MB, against 1,140 to 1,240.
Three pairs ran in turn on a busy machine, and took 67 to 77 s against 62 to 67. Two then ran side by side, and took 104 and 112 s against 116 and 130. So we take both differences for noise.

## The chunk cache and the system's time

[Another script](../experiments/worker-memory/system_time.py) ran 28 scans of the hard `diverse` week on 3,072 variants. The largest site had 164,000 people, and one worker with one thread and 4 GB.
The machine was very busy, and that core took its disk's interrupts, so the totals of 33 to 35 s of user time differ by less than the noise. These are shares of the worker's samples in `perf`, from one run each.

| | read, MB | reading and checking | page faults after the start | page faults of the start, s | peak, MB |
|---|---|---|---|---|---|
| before | 2,783 | 1.6% | 1.4% | 2.6 | 1,166 |
| with the cache | 1,125 | 0.4% | 1.8% | 3.2 | 1,866 |
| and designs on the heap, and the budget | 1,126 | 0.4% | 0.5% | 0.9 | 1,880 |

**The cache gains about 1%, and not the 8% that we had guessed.** A chunk that is read again comes from the page cache at several gigabytes a second. Filling the cache costs as much once, so this short run gained nothing.
It holds 32 chunks for each thread, within a third of the budget. Any more would only displace the page cache.
The start's faults may have fallen because designs now reuse the memory that their preparation has freed. But a first touch in a virtual machine varies with its host, and we did not repeat that.

We found nothing else on this side. A request reads only its own records, and the buffers of chunks are used again. The allocator returns a block of 32 MiB or more at once, so each copy of a whole lent chunk faulted its pages in again.
That is the likely source of the system's time at full size, and [loans now travel in pieces](worker-pool.md). At a scan's end, quality control fetches dosages as float64, which took this worker about 2 s for the week.

Counting and reserving took 0.3% of a worker's samples at 5,700 people, and the count 0.5% of its gateway's.

## What stands in the way

- An import, an imputation and a stand-in's index are counted, and so displace the caches. They reserve nothing.
- The inputs of the running scans cannot be evicted. Their number is limited by the [room](slots.md), and their covariates now stay compressed.
- A gateway has no such budget. Its links, rows and scores each have a share of `peer_memory_mb`, and [its history has none](bugs/memory-beyond-one-peer.md).
- No run had a real hard limit. We compared the resident peak with the setting.

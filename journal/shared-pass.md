# Scheduling: the shared pass and its window

[Scan groups](scan-groups.md) have since replaced the separate jobs and the companies described here. The cursor, the fairness and the
window remain.

## Sharing the reading

Scans that run together should read and decode each chunk once. One job for several scans would do
it, but then one scan's refusal, lost site or hard variant would be everybody's. So jobs stay apart,
and meet at the gateway: the coordinator starts the same batch for all of an analyst's scans at the
same moment, and the gateway puts whatever tasks are queued for a chunk into one order. An idle worker
would take the first task before the others arrive, so tasks [wait for each other](#keeping-scans-in-step).

Sites admit scans one at a time, so scans submitted together are ready one after another, and on a
small freeze the first would be done before the second began. A pass therefore does not set out while
another of that analyst's scans is being admitted. Once under way it waits for nobody: a newcomer
joins at the cursor and wraps round.

## Fairness

With everybody in one pass, one analyst's single scan would take as long as another's sixteen. Each
analyst has a cursor of their own, and the next turn goes to the one with the fewest jobs in flight.

## The window

A fixed number of batches in flight is wrong at both ends. Small cohorts finish hundreds of batches a
second and need hundreds in flight to hide 80 ms a round; sixteen scans at full size finish about one
position a second, and hundreds would take gigabytes. The window is what finished in the last three
seconds, so that by Little's law a batch takes about that long, with a floor that keeps the largest
site's workers fed.

Each site set has its own window. With one for all, the scans that wait for a lost site would fill it,
and the reduced scans would wait with them.

## A wrong guess: that replaying a batch is free

The floor was there from the start, on the reasoning that a survivor recalls its plain sums and only
masks them again. At 100 sites, though, masking, sending and adding *are* the work. With six scans on an
overloaded machine, a batch under the floor took longer than the ten seconds between restarts, all
batches moved abreast, and every break sent all of them back to their first round: six scans that took
24 s in calm took 64.5 s, and ended only after the churn did.

| option | verdict |
|---|---|
| resume jobs in mid-round in the new epoch | the restarted site would need the old totals, which are padded under a key that it has lost; not built |
| no floor at all | a batch that takes over three seconds by itself would leave the workers idle; not built |
| **drop the floor after a break, let the oldest batches go first, and bring it back over a minute** | 32.1 s against 28.2 s in calm; on 100 machines, 81.2 s against 73.5 s |

Hard batches had needed no turn, and would have starved in the same way. They take one now.

## Reading once

Ten scans together still read the store three to five times. There were three causes, mended together.

- The window's floor was 16 positions whatever a position held. At 212,000 people that is several times
  the worker's shelf of 160 MB a thread, so a chunk was gone before its next round came. A position of ten
  scans is ten times the work, so the floor is now 16 over the number of scans, and at least 4.
- The shelf was emptied whenever a design came or went. Now it is only trimmed.
- Orders for one chunk that arrived together all missed the shelf, and each read it. Now they wait for one.

The shelf also grew to 320 MB a thread. Thirty designs take about 740 MB at the largest site, so designs and
shelf share 800 MB a thread. With thirty scans a one-thread worker peaked at 794 MB, and read the store 1.5 times.

Every run follows: ten mixed scans, 620,000 people, 4,096 variants, two threads a worker, at a load of 85 to
140. Only the three in the last column ran side by side, so only their CPU can be compared.

| | times the store was read | CPU seconds, in turn | side by side |
|---|---|---|---|
| before | 4.7, 3.2 | 103.7 | 92.3 |
| the window and the shelf | 1.5 | 100.1 | |
| and people found once in the phenotype file | 1.15 | | 89.1 |
| and mimalloc | 1.12, 1.13 | 93.1 | 88.6 |

With one thread a worker the final code read it 1.17 times. We did not find why one run gave 1.5.
On another seed, at a load of 40 to 60, it read the store 1.22 times and took 0.91 of the CPU of the same ten
one by one. It was 0.91 before too: reading from the page cache was never much of the cost.

**mimalloc was dropped.** The C library's allocator was about 6% of the profile, but replacing it gained
nothing on ten scans, made a lone scan dearer (5.1 against 4.2 ns side by side), and added about 100 MB to
a coordinator and to a worker.

## Why together is not much cheaper than apart

The profile of the ten before these changes, at 4,096 variants:

| share | | could scans share it? |
|---|---|---|
| 43% | vector kernels: products, powers, tiles, converting and counting dosages | only the converting |
| 9% | decoding records | yes, in rounds that are in step |
| 1.5% | copying from files and sockets | yes |
| 14% | the rest of the workers' time: totals, allocating, waking | no |
| 32% | gateways and the coordinator: columns, admission, null fit, steps, masks | only finding people, 3% |

Each scan has its own weights and its own people, so even its gate and calls are its own. Decoding once would
need the kernels to walk several designs' tiles in step, and only the first of a scan's rounds is reliably in
step with the others'. That would save about 5%, and was not built. Nothing here reaches 0.7: that needs a
lone scan to spend a third of its time on reading and decoding, and it spends less than a fifth.

## Keeping scans in step

The section above was wrong to stop there. Logging what each order held showed that ten scans seldom met: an order
served 2.4 to 4.7 of them in the first round, and 2.7 to 4.1 of eight in the second. Four milliseconds of lingering
are less than it takes a coordinator to start ten jobs, and their later rounds drift further.

| | scans in an order: survey | series | |
|---|---|---|---|
| lingering for 4 ms | 2.4 to 4.7 | 2.7 to 4.1 | |
| a *company*: a batch's tasks wait for every other scan's job on that batch, for at most 0.4 s | 4.7 to 4.9 | 4.1 | alike at all sites, and still half |
| **and questions about missing calls have slots of their own** | 7.4 to 8.7 | 7.1 | the ideal is 10 and 8 |

Some scans first ask a worker who lacks a call. That question queued behind whole orders at the slowest site, and the
rest of the company gave up waiting. The averages count the hard variants' small orders too.

A job that is at the workers is not waited for, so a straggler catches up with the next round instead of staying one
behind. An order for many scans takes longer, so it gets more time before it counts as overdue.
[Sittings](sittings.md) says what a worker makes of such an order.

`bench/week.py` runs 30 scans behind 80 ms round trips, with the largest site at a third of its speed and another away for 20 s. With 480,000 people and 16,000 variants,
on three idle machines, the last scan waited 367, 442 and 403 s before companies and sittings, and 291, 367 and 371 s with them. All 216 refitted rows were right.
The price is memory: the largest gateway peaked at 1,405 to 1,414 MB, against 1,223 to 1,372.

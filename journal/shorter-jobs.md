# Shorter jobs, and a wider window

**The problem.** At full size a job's first 20 rounds took 12 to 48 s, and the whole job 42 to 131 s. Its last few rows visit the workers a dozen times, and each visit waited behind other jobs' first reads.
Nothing of a job is published before its end, so a coordinator's restart cost a minute. And after an outage the rate stayed near 140,000 rows a second, where 45 minutes need 180,000.

The local figures are from `bench/week_restart.py`: the week's 30 scans on 70,000 people at three sites, with 80 ms links and a throttled largest site. So small a cohort has more hard rows than the full size.
Unless a table says otherwise, there were nine slow workers and 100,000 variants, and the programs ran side by side on a very busy machine. **None of these changes had run at full size when this was written.**

## Precedence for few rows

A visit for an eighth of a job's rows or fewer has its own queue at the gateway, and its own threads at the worker. Those of the bulk stand still meanwhile, as they do for a look-up.
Only the order of the work changes, so no row stops at another time or is signed sooner. Deferred jobs get no precedence, since their rounds have no small bound.

**Our first version cost processor time.** Its tails fell from 20 to 22 s to about 5, but the slow workers took 6%, 4% and 4% more in three pairs. In a queue the requests had been fused, and each now loaded a design's rows for itself.
A request therefore first waits in the bulk's queue for a while.

| that wait, one run each | a job's tail, s | the slow workers' CPU, s | all samples for 100 of the first read |
|---|---|---|---|
| none | 5.2 | 241 | 270.5 |
| 0.5 s | 14.7 | 234 | 265.7 |
| 1.2 s | 30.8 | 231 | 263.5 |

We chose 0.4 s, which gave 12 s. A percent of the slow site is 25 s of a week, which is more than a shorter tail would save in its restarts.

That suggested holding second reads back too. In [the replay](../experiments/job-order/fused-replay.patch) at 212,000 people, four chunks in a run saved 1 to 4% of the later reads and about a tenth of Newton-Raphson. The first is within the noise, so it was not built.

## What a row takes at a gateway

[A patch](../experiments/job-order/phases.patch) logged the rows in each phase beside the allocated bytes. These are least-squares fits at two gateways in two runs.

| phase | bytes a row, with the cache of partial sums | the window counted it |
|---|---|---|
| in the filters, which take about half of the bulk's rounds | 0 to 90 | in full |
| from its first read until few rows are left | 730 to 950 | in full |
| after that | 420 to 530, of which 200 are outside the cache | as an eighth |

The last line explains why 3.8 million rows were open where the window spoke of 1.7 million. We blamed a doubled vector for its 200 bytes, but reserving that exactly gave 185 to 190 against 192 to 208, and was dropped.

## A wider window

The window now holds 2.5 million rows of a week with own PCs, and each gateway [lets only the oldest 1.4 million take their first reads](../crates/fitting/src/first_read_turns.rs).

| option | verdict |
|---|---|
| Only widen the window | After an outage all jobs reach their first reads together, which would take 2.4 GB. |
| The coordinator holds younger jobs back | It does not know which round is the last of the filters, so it needs a new message. |
| **A gateway makes a job wait for those with lower ids** | Chosen. The order is the same at all sites, so no two jobs wait for each other. |

With the rounds of 0.39 s that were measured at the highest rates, the schedule's model gives 156,000 rows a second for the old window and 180,000 for the new. The same links had carried 155,000, which supports the guess that the window bound.
With rounds of 85 ms it gives 217,000 and 227,000. **That gain is a model's.** The local cohort uploads more for each row, so its window is bound by bytes sooner.
With the limit lowered to seven jobs, a week outlived a gateway's restart with right rows. With one job, the tests of shards and stalls passed.

## All of it, on a quiet machine

These are alternating runs of `038303d7` without and with these changes, with 37 slow workers and 260,000 variants. The coordinator was killed after 30% of the rows, and started 3 s later.
The first run of the earlier program, which also drew the data, passed our time limit. The refitted rows had no problem.

| | before | after |
|---|---|---|
| the last row, s | 159, 154 | 134, 122, 118 |
| the first tenth of the rows, s | 61, 59 | 45, 45, 43 |
| the tenth with the restart, s, where the one before it took 8 to 12 | 48, 41 | 21, 19, 22 |
| the slow workers' CPU, s | 1,121, 1,073 | 903, 827, 803 |
| a job's tail, s | 20.9, 20.2 | 12.4, 11.4, 11.3 |
| the largest peak of a gateway, MB | 2,368, 2,344 | 2,676, 2,689, 2,695 |

So a restart costs about 11 s where it cost 35. The saved CPU is probably work that the cache could now give back, which we did not count. **The gateways' peak rose by a seventh,** although the aim was no more memory.
A limit of 1.1 million rows should take that back, by estimate, but would allow barely 180,000 rows a second. A job of another analyst also waits longer behind a slow site's queue, by up to a half.

## Not built

| idea | why |
|---|---|
| Reading ahead before a scan's first count | At full size the slow workers were busy from the first plan on, at 19 s. They then prepared designs for about 20 s. |
| A cache that refuses new sums when it is full | At full size the open jobs' sums should be about 500 MB now, against its 384. Restarted jobs may evict what later ones need, which costs a few seconds by estimate. |
| Keeping the sums of rows that are signed but not yet in the ledger | They are about 3 s of work. |

**What stands in the way of a start in 45 s** is the admission and the first null fits, during which the workers have nothing to do, and then the designs. The open jobs add their own length to the first rows, but that time comes back at the week's end.

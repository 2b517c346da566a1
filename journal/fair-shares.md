# Several analysts in one pass

**The problem.** Each analyst had a pass of their own. In an outside test at 14 sites, twenty analysts with a scan each cost the workers 179 µs a row, against 103 for one
analyst's twenty, and took 3.3 times the rounds. But separate passes were also what kept analysts fair: one scan beside another's thirty got half of the window.

## The options

| option | verdict |
|---|---|
| One cursor, and every scan in every job | The cheapest. A lone scan beside a week then takes the week's 45 minutes, where half of the workers would finish it in eight. |
| A cursor for each analyst, and others ride along where the cursors meet | Two cursors that part once, after a trial batch or a change of priority, never meet again. |
| One cursor, and a heavy analyst joins only every nth job | That analyst's scans get holes, which defeats reading ahead. |
| **Two companies, each with a cursor** | Chosen. |

Before each job, the schedule estimates what one batch costs each analyst: the decoding, worth four usual rows, and each scan's rows, weighted by their bytes. An analyst is *light* if
sharing with everybody would take over twice as long as an equal share of the workers. The light ones form one company, and all others the second. So thirty scans and one are two
companies, while thirty scans and twenty analysts with one each are a single company, in which everybody is faster than alone. Nothing is remembered, so an analyst changes company as scans come and go.
The weights also keep a Cox scan or a sparse list of variants from setting another analyst's pace.

The analyst with the least in flight chooses the next batch, and the company's other scans take part if they need it. We first meant to follow the cursor alone. A scan of one chromosome
would then have waited until another analyst's pass got there. The cursor now jumps to it, and the others wrap around later. Workers do not read ahead in a stretch that was jumped over.

Shares are counted in places of the window, or in bytes if a job has more than a week's batch. Before, they were in bytes alone, which gave a lone scan as many rows as thirty, at five times the cost a row.

## Measurements

`bench/scheduling.py analysts` has three sites and 3,000 people, on a machine whose speed changed by a third between runs. So only figures of one run can be compared, and even those roughly.

| | before, in two runs | after, in three runs |
|---|---|---|
| twenty analysts' cost for a row, over one analyst's: workers | 1.16 and 1.43 | 1.16, 0.93 and 1.22 |
| the same for gateways | 1.08 and 1.12 | 1.19, 0.91 and 1.11 |
| how far another analyst's nineteen scans came while a lone scan ran | 11% and 9% | 26%, 26% and 22% |

**That cohort is too small to show the gain,** since decoding costs its workers little, and the machine was too busy to show a difference of a tenth. In the last run a job had 9,970 rows with twenty
analysts and 9,570 with one, against 4,100 and 11,600 before. A unit test shows that twenty analysts get exactly the jobs of one.

## Look-ups and the admission of a week

A site set has one admission job at a time, which takes seconds for a week and a minute after a year of scans. A look-up waited for the running job and then shared the next.

| option | verdict |
|---|---|
| Run the look-up's job beside the long one | It would still wait for the history's lock, which is held for the long part. |
| Smaller jobs | Every job rereads the earlier traits, so a study would cost several times as much. |
| **The look-up interrupts the long job** | Chosen. To the sites it is a lost link, which they already survive. |

Fewer than eight look-ups go first, in a job of their own, if eight or more other scans wait. Long jobs give way for 30 s after their first interruption, and the next one runs to its end. So a stream of
look-ups at most doubles a study's admission and adds those 30 s, and a look-up that comes later waits as before. If a look-up and a scan of the week conflict, it is now the week's that is held, though it came first.

In `bench/scheduling.py overtaking`, a look-up that came 6 s after another analyst's 1,000 traits had its plan after **3.7 s, against 51.3 s** before (one run each, on loopback). The next four took 1.7 to 3.0 s.

## What an idle look-up still waits for

The target of 3 s at 80 ms is **missed.** With three sites and 9,000 people, a model that had run before took a median of 7.8 s in five look-ups, against 8.5 s before, at a load of over 100. One of them:

| step | round trips | seconds |
|---|---|---|
| submitting | | 0.7 |
| admission | 24 | 2.1 |
| plan | 3 | 0.3 |
| the slowest of four batches, of which 23 were for a few hard rows | 39 | 3.5 |
| keepers and the ledger | | 0.1 |
| exporting | | 0.7 |

Three seconds are 35 round trips in all. The coordinator's own waits between the steps were under 0.2 s, so no scheduling can gain more. The admission of columns that the history already has would have to
take about three rounds, and a batch twenty. A look-up during a week was not timed again.

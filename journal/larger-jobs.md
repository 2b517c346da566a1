# The window and the size of jobs

**The problem.** A week of 45 minutes needs about 130,000 rows a second between its faults, and 200,000 to use up the workers' stocks after an outage. The window holds 1.7 million rows, which is what
gateways have memory for. So a job may take 8 s. It took about 27, and the week [also lost](the-whole-week.md#the-week-under-all-its-conditions) 90 s to its start, 318 s to its tail and 200 s to each vanished worker.

No single machine can run that, so the figures here come from two models, unless they say otherwise. `schedule/tests/week.rs` runs the real schedule in virtual time against 37 workers that could give
233,000 rows a second. [A script](../experiments/window-model/stragglers.py) adds five stragglers at half speed, and the loans that relieve them. Neither has been calibrated against separate machines.

## Larger jobs

A job's rounds cost a gateway 0.7 ms each and the coordinator 1.7 ms, whatever they carry. Jobs of four batches had cut those from 15.2 to 13.1 and from 15.7 to 10.2 µs a row in a prototype, so we first
gave every long week such jobs. **That was wrong.** A job's visit to the workers ends with its slowest chunk. One of 4 chunks meets a straggler 44% of the time, and one of 16 nearly always.

| thousand rows a second, with stragglers | 1 batch | 2 | 4 | the workers' limit |
|---|---|---|---|---|
| 0.45 ns a dosage, and jobs keep their share to the end | 113 | 102 | 89 | 121 |
| the same, and finishing jobs give it back | 119 | 115 | 112 | 121 |
| 0.25 ns, and they keep it | 189 | 166 | 144 | 217 |
| the same, and they give it back | 208 | 200 | 191 | 217 |

So a job now grows only when more than ten would finish in a second, or fewer with over 14 sites, since the coordinator's cost of a round grows with them. A week gets two batches a job from 153,000 rows a second,
and 250 sites get four almost at once. At least 16 jobs always fit in the window.

On real processes at three sites (`bench/scheduling.py jobs`, a busy machine), four batches a job cost the coordinator 1.2 µs a row in one run, against 1.3, 1.5 and 1.6 before. The gateways' 6.1 could not be told from 5.6, 6.7 and 5.8.

## Giving back a share

Hard rows now stay in their first job, for a dozen more steps, and each step waits behind other jobs' first reads. Once all sites have said that an eighth of the rows or fewer are left, the job counts for an eighth.
It counts in full again if it has to restart, and while it waits for the ledger. In the schedule's own model that is worth **217,000 rows a second against 172,000.**

We could have inferred the moment from the sizes of the rounds, without a message. But up to ten small rounds lie between large ones. A thread at each worker for the small requests gave 0 to 13% in a model without
stragglers, and nothing once shares were given back, so it was not built.

## What else narrowed the window

The window counts a row for its expected upload, which was 60 bytes with own PCs and 100 with shared ones. But a gateway's memory goes to the sums over the site's columns, which are the same in both weeks, and
uploads have since shrunk. So a week with shared columns had 1.0 million rows in flight for no reason. It now has 1.55 million. In the model with stragglers, 1.68 million gave 98,000 rows a second against 94,000
at 0.55 ns a dosage, and 133,000 against 126,000 at 0.4. Its gateways will hold about as much as with own PCs, which we have not measured.

A gateway that loses power also loses its unsynced rounds, so its jobs start again twice. That counted as a second fault, which narrows the window for a minute and costs 6 s in the model. It no longer does.

## The tail

Deferred variants had seemed to make no progress until the end. By our arithmetic they did, at about 40 a second against the 250 that arose: 32 jobs of 512 variants made 440 requests to each slow worker for
every visit, of which it takes 48 at a time, behind 4 s of first reads. Keeping hard rows in their first job removes that cause. The few that are still deferred would then have waited for 512 others, or for the
scan's end, and been read from cold chunks. They now get a job after 10 s, while fewer than eight such jobs run. The start and the tail together lose 9 s in the model, which has no null fits or designs.

## An absent worker

Jobs that needed a lost shard used to fill the window. We had meant to park such jobs whole, but one of 16 chunks always has a chunk of every worker at a small site. So the gateway names the missing
chunks, and before each attempt the schedule splits their variants off into a job that waits outside the window. Once they can be read, such jobs take an eighth of the window, since they all go to one worker.
A new epoch no longer needs every chunk either. In the model, the rate without one of 37 workers is 213,000, or 98%. The site's timeout runs once nothing else advances.

## The start

A new pass waited for as long as another scan joined every 20 s, which for 1,000 traits was until the slots were full. It now starts with 32 scans, or after a minute.
With 300 traits at three small sites (`bench/many_scans.py`, one run each), the first row came after 7.5 s instead of 29.1, and the last after 36 s instead of 40.

At full size, all thirty null fits ended together at 33 s, the models were built by 44 s, and the slow workers then prepared designs until 110 s. So the null fits now run ten at a time, and each site builds a
model and sends it to its workers as soon as the plan exists. A small consortium's week, whose null fits only wait for round trips, starts about 4 s later for that (estimated). At full size the first rows then came after 78 s, in a build that also had cheaper designs, so this change's own gain is not known.

| not built | why |
|---|---|
| A first job for each scan as it joins, to make the sites build its model | It would read the same four chunks thirty times. |
| A priority among null fits on a gateway's cores | It would cost small consortia nothing, but needs a scheduler of our own there. |

## Two faults that were found by reading

A job of several batches that wrapped around the genome's end listed a scan's parts out of order, which a site rejects. And a scan was reviewed after each part of a job, so one whose last job deferred a variant
only in a later part ended as `incomplete`. Both concerned only passes of up to four scans, and [are fixed](bugs/jobs-of-several-batches.md).

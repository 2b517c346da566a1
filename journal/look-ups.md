# What a look-up waits for

A scan of 2,000 variants took 20 to 29 s in the first release (a prototype figure). The aim is 8 s from
submitting to the exported file, at 80 ms from the coordinator, on a freeze of 9 million variants.

## The variant list

`--region`, `--condition` and the export each downloaded and parsed the whole list, and the export also hashed it.

- **Keep the list at the analyst's.** Parsing and hashing would remain, and so would the first download. Not built.
- **Have the coordinator send an excerpt** (chosen). The freeze already has the root of a Merkle tree over the
  variants. The coordinator keeps one list with the hashes of its larger subtrees, and the proof that it sends is
  the one that the export's sidecar needs. The variants just outside a region show that none was left out.

A search by ID cannot be proved complete. A dishonest coordinator could hide that two variants share an ID, but
the one that it returns does have that ID, and the request names it by position and alleles. A long `--extract`
file, `--offsets` and `--x-males` still fetch the whole list, and so does the export of an unfinished scan.

## Precedence

A look-up's tasks have their own queue at the gateway, their own slots at each worker, and their own threads there.
They still share the site's one connection to the coordinator. Their time during other scans has not been measured.

## The rounds

`bench/look_up.py` has three sites, 9,000 people and 11 covariates, under the standard policy. The table is from
a site's audit log, before the empty second round of a gathering was removed, which saves four of these rounds.

| job | serial rounds |
|---|---|
| admission | 20 |
| null fit | 19, or 21 with `--condition` |
| the slowest batch | 19 to 21 |
| variants that need Firth's fit, if there are any | 81 to 87 |
| quality control | 5 |

Twenty look-ups, half of them with `--condition`, ran on a development build while the load average on 32 cores fell
from about 250 to 130. Nine took 6.5 to 7.9 s, and seven took 8.2 to 10.9 s. The four with a row for Firth's fit took 17.0
to 27.5 s. Submitting and exporting took about a second each. The slowest was the first, which followed the coordinator's
start and waited 10 s for the list to load, although the coordinator begins that unasked.

So the aim is missed, and by far when a row needs Firth's fit. Half of that fit's rounds only count the sites
whose sums are out of range ([why](counting-every-site.md)). Proving a range for the loss would remove them.

## A timeline, and three cuts

One look-up of an admitted model in `bench/look_up.py --variants 20000`, from a gateway's audit log. A round takes about 90 ms.

| step | seconds | what it waits for |
|---|---|---|
| submitting | 1.0 | about ten requests, one after another; the scan starts before the last two |
| admission | 1.8 | 18 rounds and a signature |
| plan | 0.4 | 3 rounds and a signature |
| batches | 3 to 4 | 5 rounds of filters, 7 of the shared pass, and up to 17 or more for the rows that it leaves |
| quality control | 0.3 | 3 or 4 rounds and a signature |
| seeing the end | 0.3 | the sites' copy of the ledger, and a poll every 330 ms |
| exporting | 1.0 | about ten requests |

No fixed sleep is on the path but that poll. The rest is round trips.

Both programs ran at once, twenty look-ups each, with a load average above 200. The gains are differences of the means or medians of each step.

| change | its own gain |
|---|---|
| The client sends its kept position, a small read and the request for the charter together. | 0.19 s in submitting, and 0.20 s in exporting |
| A look-up's quality control runs beside its batches, since it uses no row. | 0.25 s from the last batch to the end |
| The pause between polls is a hundredth of the wait so far. | about 0.1 s, by arithmetic |

| median and slowest of twenty | before | after, with the plan's merge below | as built, in a later run under a falling load |
|---|---|---|---|
| an admitted model | 6.4 and 8.7 s | 5.7 and 7.9 s | 5.7 and 7.9 s |
| a new model | 8.4 and 11.6 s | 7.6 and 10.4 s | 7.5 and 10.8 s |

## Fewer rounds

Each change's own gain is a count of round trips from the audit log or from the client's requests. One takes about 85 ms.

| change | round trips |
|---|---|
| The registered covariates are compared in the round that asks whether the columns are allowed. | 1 |
| The vote on centred components goes with the reports on the columns. Both follow that permission. | 1 |
| The empty round before the history's lock is kept only if dosages or consents were read since the last. | 1 |
| Every site tries its lock, and one round shows that all have it, that none lacks a record, and that all have the same. | 2 |
| The sites' shares of the genotyped people, which depend on no column, are pooled beside the outlier check. | 1 |
| The plan's notices go with its objections. | 1 |
| A complete scan's end is witnessed together with its last rows. The sites are told only after that. | 2 |
| Submitting asks for the freeze and the excerpt together. | 1, and 1 more with `--condition` |
| An export takes its status from the snapshot, and asks for the freeze, excerpt, plan and batches together. | 4 |

A job that finds a lock taken now costs one round more than before.

These are the median and the slowest from `bench/look_up.py`, in one run each on a machine with a load average of 75 to 150 on 32 cores. The small cohort's
runs were simultaneous, with a list of 20,000 variants. The newest program also has that day's other changes. Every idle target is missed.

| | look-ups of each kind | an admitted model | a new model |
|---|---|---|---|
| 9,000 people, `e75d93ed` | 5 | 15.2 and 15.8 s | 15.2 and 17.0 s |
| `cb68241b` | 20 | 5.5 and 8.6 s | 7.8 and 10.9 s |
| now | 20 | 4.6 and 6.8 s | 6.8 and 9.7 s |
| now, with `--week` over 110,000 variants, on four cores | 10 | 6.6 and 8.2 s | 8.0 and 10.3 s |
| 620,000 people at 14 sites, `cb68241b` | 4 | 9.9 and 10.2 s | 12.0 and 12.5 s |
| now | 4 | 9.1 and 9.6 s | 11.1 and 12.2 s |

**Why the plan's merge had failed the restart test.** It had only moved a restart to just after the plan's last round, where a real bug waited.
Five sites had then remembered the null fit, in memory. The plan's first upload names the remembered fit, so each of them, once restarted, could not replay
that round. The plan began again at each of six restarts, until all had forgotten. Any admitted model would have met the same. The fits are now on disk.

## What is left

One admitted model at 620,000 people and 14 sites, on a busy machine, with a worker of few threads at each site:

| step | seconds | round trips |
|---|---|---|
| submitting, until the first round | 0.5 | 5 |
| admission | 1.4 | 14, or 13 with one privacy group |
| plan | 0.3 | 3 |
| building the model and the design, and the first read | 0.6 to 0.9 | |
| the slowest batch | 3.1 | 36: 5 of filters, 10 of series, 20 of Newton-Raphson, and the signature |
| keepers, witnesses and the poll | 0.3 | 4 |
| exporting | 0.4 | 4 |

Three of the five batches needed no Newton-Raphson, and took 15 or 16 rounds. So a few rare variants cost 1.7 s, and 3 s would be missed without them too.
`--condition` makes a new model, with its null fit and five rounds for the variant's filters. That is the time that it adds.

Thirty scans beside it, with 9,000 people and all nodes on six cores, raised a round from about 85 ms to 90 to 110 ms. We found no queue in which a look-up
waits behind them. That is no test of the week at full size, where a look-up shares each worker's cores equally with the pass.

| not built | why |
|---|---|
| Replay the checks on remembered totals, and confirm equal inputs in one round. | It would save about seven rounds, but only the null fit may be reused. |
| Prove a Newton-Raphson point in range from the length of its step. | A site's own coefficients are private. The public bound on them holds only for the last two or three steps (reasoned). |
| Let a site that is out of range send noise, in the round of the sums. | It would save ten rounds, but opens a total before its check, and hides it only statistically. |
| Assume that all are in range, and repeat the job with the votes if one declines. | It would save ten too, but tells the coordinator which site that was. |
| Start Newton-Raphson for a variant while others are still in their series. | Up to eight rounds. The two would have to share one job's workers. This is the next to try. |
| Keep the gateway's model after its scan. | Building it takes 0.2 s of the largest site's CPU. |

## Three more attempts

**Both targets are still missed.** An admitted model needs at least 50 round trips, which take 4 s at 80 ms. With six sites, admission had 30 rounds and the plan 3. A batch had 16, or 36 to 53 if it had hard rows.
At 212,000 people and with a slow worker, the model and its design took 1.4 to 1.8 s more, and `--condition` added 29 rounds to the plan.

**A worker's long scans give way** (built). A look-up had its own threads, but shared each core equally with the pass. Those of the pass now stand still for up to 30 ms at a time while a look-up lacks a core.
That can at most halve the look-up's time at a worker. We have not measured its gain. A lower priority in the operating system would also have put the pass behind every other program.

**Five checks of an admission in the same rounds** ([rejected](../experiments/admission-rounds/side-by-side.patch)). The shares, versions, controls, dominance and combinations do not depend on each other.
On a quiet machine with three sites, the median wait of nine look-ups fell from 6.0 to 5.8 s for an admitted model, and from 8.2 to 8.0 s for a new one, with the day's other cuts included. The disclosure tests that we ran passed.

But `a_scan_gets_the_same_rows_while_sites_keep_restarting` failed, with 26 s against 6. The shorter admission took just two periods of its restarts, so each attempt lost a site between its last round and the signatures.
The others had then stored the record, and [could not replay](saved-rounds.md#what-does-not-resume), so the admission began again, and ended at the same phase. The rows were right.
That weakness does not depend on the patch, and any change to the number of rounds can meet it. A site would have to replay on its history without the job's own record. We did not think 0.2 s worth that.

**Short messages overtake long ones** between a site and the coordinator ([rejected](../experiments/overtaking/links.patch)). Uploads and totals of over 128 KB gave way, and a socket held at most 256 KB unsent.
Three sites of 9,000 people ran a week with shared PCs, behind a limit that the kernel enforced. The machine's load average was 100 to 300 on 32 cores.

| median for a new and an admitted model, s | look-ups of each kind | without | with |
|---|---|---|---|
| 100 Mbit/s for all three, a third used, and a queue of 40 ms | 4 | 14.3 and 12.9 | 14.2 and 12.6 |
| 60 Mbit/s, three quarters used, and a deep queue | 2 | 33.6 and 34.4 | 39.9 and 34.0 |

So it gained nothing. On the first link little waits, and on the second the queue is probably in the network, where no sender can reorder it. A nearly full link does make look-ups as slow as those at full size.
We did not get a run with a full link and a shallow queue, where it should help.

**A first look-up waits for the freeze's survey** by quality control, which reads 32 chunks. With a single slow worker that took 9 s, or 20 s during a week. [The freeze now takes it.](#the-survey)

A second reader found that a long scan's thread could stand still for 30 ms after each sparse record while look-ups filled its cores, and so read only 33 of them a second. It now computes for 3 ms between pauses. Neither was timed.

## The queue was in the network

**The problem.** In [the week at `9424d0bf`](where-the-time-goes.md#the-whole-week-at-9424d0bf) six look-ups took a median of 28 s. Divided by their round trips, each kind took about 0.27 s a trip, whether its rounds visited a worker or not. So we suspected the links.

**The rig.** This machine's kernel cannot delay packets, and a relay hides the delay from TCP. [`bench/wide_area.py`](../bench/wide_area.py) therefore reflects them through a tunnel device, with a queue for each site and one for the coordinator.
[`bench/look_up_wide.py`](../bench/look_up_wide.py) runs the week and the look-ups behind it. `bench/consortium rounds` splits each job's time by the gateways' audit logs, on any number of machines.
Five sites of 40,000 people give only 50,000 rows a second, so the links were cut to 35 Mbit/s. They were then two fifths full, as at full size, and a trip took about 0.16 s.

**What failed first.** We thought that [the last attempt](#three-more-attempts) had lost because a short message still waited for the whole of a long one that had begun. So [long ones went in pieces](../experiments/overtaking/pieces.patch) of 32 KB, and a socket held at most 128 KB unsent.
Three look-ups took 16.0, 21.5 and 9.6 s with that, and 16.0, 21.2 and 9.7 s without. Only then did we sample the sockets, which we should have done first.

Nine times in ten they had nothing unsent, and their smoothed round trip was 0.11 s in the median and 0.25 s at the ninth decile. That is what the full size had shown too.
A link that is never full keeps BBR in its start-up, so it sent each upload of a megabyte at over ten times the link's rate. **The queue is in the network, and only a slower sender avoids it.**

| option | outcome |
|---|---|
| A second connection for look-ups | It shares that queue. Ruled out on paper. |
| A window on long messages that follows the delay, as in LEDBAT | A window as large as the path still leaves in one burst. It also takes a late thread for congestion, and could slow the week without limit. Ruled out on paper. |
| Pacing at a rate that the operator sets | Few know it, and the coordinator's link is shared. Not built. |
| **Pacing at 1.5 times the long messages' own recent rate** | Built. It needs no estimate of the link, and holds no message for over 2.2 s. Beyond two thirds of a link's capacity it does less and less. |

Pacing delays a long scan's large rounds, so [links do it](../crates/transport/src/link/striped/pacing.rs) only for three seconds after a message of a look-up's job. Otherwise the bytes on the wire are as before.
The jobs that other coordinators relay are not paced. The two programs ran side by side, each on its own links, with a binary trait, a rare one with `--condition`, and a quantitative one.

| links; load average on 32 cores | | the three look-ups, s | a trip, s | the week's rows a second |
|---|---|---|---|---|
| 35 Mbit/s; 60 | before | 15.3, 23.5, 9.3 | 0.15 | 48,200 |
| | paced | 11.4, 17.3, 7.3 | 0.105 | 49,800 |
| 24 Mbit/s; 180 to 270 | before | 23.6, 32.0, 12.7 | 0.20 | 35,700 |
| | paced, and with the survey below | 18.2, 23.2, 10.1 | 0.15 | 42,700 |

The simulation's network reads the frames too. It took the new marker for a length of 4 GB, and ran out of memory until it had been taught the marker.

**The attack.** Somebody else read the change for a blocked reader, pieces of different sizes and lost pieces at a link's end, and found nothing. They ran no new case, and did not go through every message that can overtake a total.
They noted that no simulated or fuzzed round is long enough to be paced. So the test on real programs now also cancels a scan and kills a gateway once pacing has begun, and compares the other scans' rows with those of a calm run.

**At full size, before the change.** Six look-ups at `69702133`, beside 141,000 rows a second, took 16.1 to 38.7 s, with a median of 30.4. The 14 audit logs showed where.
An admission's 24 to 31 rounds took 8.3 to 10.7 s, or 0.35 s each, although they visit no worker. So the links or the gateways are the cause there too. The slow site added 0.5 to 1 s before a known model's first upload, and 1.3 to 4.4 s before a new one's.
In that run two sites shared each downlink of 100 Mbit/s, which was three fifths full.

[A model of one link](../experiments/overtaking/pace_model.py), with messages at random, gives these mean waits in ms. The first is in the network's queue, and the second is a long message's in all.

| pace; averaging time | 35% full | 60% | 70% |
|---|---|---|---|
| none | 39, 110 | 108, 181 | 178, 254 |
| **1.5; 2 s** | 0, 264 | 26, 218 | 80, 272 |
| 1.5; 4 s | 0, 318 | 15, 227 | 64, 274 |
| 1.25; 2 s | 0, 411 | 11, 301 | 48, 330 |

We made it after choosing the constants, and kept them: a lower pace saves a look-up's round 15 ms at that load, and costs each long message 80.

**At full size, after it.** The same machines were restarted on `55f1b2c3`, with the old freeze. Every second look-up has `--condition`. These are single runs.

| | look-ups, s | median | an admission's mean round, s |
|---|---|---|---|
| before, beside 141,000 rows a second | 28.3, 38.2, 16.1, 38.7, 25.2, 32.5 | 30.4 | 0.32 to 0.38 |
| after, beside a new week that rose from 0 to 90,000 | 12.3, 19.5, 12.0, 29.1, 14.7, 16.3 | 15.5 | 0.11 to 0.21, and 0.44 in the slowest |
| after, idle | 26.3, 15.6, 10.4, 15.0, 11.9, 13.4, 9.3, 12.0 | 12.7 | 0.11 to 0.12, without the first |

**The first two lines had different loads, so they do not isolate the change.** Only the runs on one machine do. Both targets are missed.

- The slowest of the second line waited 9.3 s for the slow site in one round of its admission, probably for the conditioning variant's dosages. We did not find out why. That site's first upload of a batch took up to 3.8 s.
- The idle look-ups were no admitted models. The new protocol version had voided the gateways' kept results, so each took 18 to 31 rounds for its null fit, and 1 to 2 s for its design. An empty round took 0.1 s on these machines.
- For the same reason the new week's admission took 73 s until its first round, against about a second. That fits every site reading its whole store again for the missing calls, which happens once after an upgrade.

### The survey

A freeze took the survey for quality control only if its list had X. Otherwise the first scan's checks took it, behind all other work of the workers. With 420,000 people, a slow site and a week running, that took 6.8 s, and the first look-up ended only after it.
Every freeze now takes it. `test_a_check_that_cannot_be_made_does_not_hold_the_scan_up` then failed, since its checks no longer needed the damaged store. It now deletes the kept survey too.

### The roofline

These are the sequential round trips of the look-ups in that larger cohort, with five sites. Each job also takes one for its start and signatures, which is counted.

| | a quantitative trait | a binary one with hard rows | the same with `--condition` |
|---|---|---|---|
| admission | 24 | 23 | 25 to 32 |
| plan | 3 | 3 | 31 |
| the slowest batch | 12 | 54 | 22 to 40 |
| four commands' connections and requests, keepers and witnesses, from their 2 s | about 25 | about 25 | about 25 |
| **at 80 ms** | **5.1 s** | **8.4 s** | **8.8 to 9.7 s** |
| measured, beside a week on empty links | 6.5 s | 11.4 s | 12.6 and 13.6 s |

The rest was the slow site: 0.4 to 1.1 s until its first upload for a known model, 1.3 to 2.2 s for a new one, and about 60 ms for each later visit to a worker that is stopped for two thirds of the time.
**So a look-up is now within 1.5 times the roofline of this protocol, and that roofline is itself above both targets.** Three seconds allow 37 trips in all.

| not built | trips that it would save | why |
|---|---|---|
| A site that is out of range spoils the total with uniform noise, and the failed tag then asks for the vote. | 10 to 20 for a binary trait | It needs a new kind of sum in the masking, the groups and the saved rounds, and makes a failed tag routine. |
| A repeat of an admitted scan on fewer variants skips the checks. | about 12 | Its decision also lists what later scans make it withhold. That is a new disclosure rule. |
| A conditional null fit starts from the remembered one. | about 3 | Only a few of its 30 rounds are Newton-Raphson steps, and its bits would depend on what is remembered. |
| One command that submits, waits and exports | about 12 | It saves three connections, and no round of the sites. |

On links that are nearly full, the pace alone is not enough. [Striped links](striped-links.md#short-messages) add a window that follows the delay, and let short rounds overtake at all times.

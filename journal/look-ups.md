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

**A first look-up waits for the freeze's survey** by quality control, which reads 32 chunks. With a single slow worker that took 9 s, or 20 s during a week. It is unchanged.

A second reader found that a long scan's thread could stand still for 30 ms after each sparse record while look-ups filled its cores, and so read only 33 of them a second. It now computes for 3 ms between pauses. Neither was timed.

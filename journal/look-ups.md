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
the one that it returns does have that ID, and the request names it by position and alleles. `--extract` without
`--region`, `--offsets` and `--x-males` still fetch the whole list, and so does the export of an unfinished scan.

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

| median and slowest of twenty | before | after, with the rejected merge below | as built, in a later run under a falling load |
|---|---|---|---|
| an admitted model | 6.4 and 8.7 s | 5.7 and 7.9 s | 5.7 and 7.9 s |
| a new model | 8.4 and 11.6 s | 7.6 and 10.4 s | 7.5 and 10.8 s |

**Rejected: the plan's notices in the round of its objections**. It saves one round. But with it,
`a_scan_gets_the_same_rows_while_sites_keep_restarting` took 20.5 s of virtual time against a limit of 17, each time. We did not find out why, so
that test's time may depend on where in a job its restarts fall.

**Not tried.** The admission's rounds that we read guard the next one's totals, or take the history's lock. The round that counts the sites out
of range guards a Newton-Raphson total, so it cannot share that message.

The aim of 3 s is out of reach this way: it allows about 35 round trips, and a look-up takes about 65. It needs fewer rounds of checks for a
model that the history holds, a proved range for Newton-Raphson, and one connection for all three commands. Look-ups during the week took
19 to 35 s, and we have no timeline of those.

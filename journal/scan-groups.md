# Scan groups: one job for a batch of many scans

## The problem

In release 0.1.0 each scan ran its own job for each batch. The coordinator started them at the same moment, and each gateway held
their tasks back for up to 0.4 s so that they reached a worker together ([the shared pass](shared-pass.md)). Even so a request served
7 to 9 of 10 scans, and which ones differed from site to site. Arithmetic that scans share needs more: every site must know the same
members before the first round.

So a batch job now has a list of members, and a round is one message. One task for each site set makes the jobs, repeats them and
publishes their rows. The gateway's coalescer and the coordinator's permits are gone. Each scan keeps its own lease, plan, failure
detector and signed records.

## When one member fails

A failure is known at one site only, and that site cannot leave the member out of its next upload by itself.

| option | verdict |
|---|---|
| The site uploads zeros for the member. | The total would be a sum over the other sites alone. Never. |
| A round before each step counts the sites at which each member has failed. | Every batch pays round trips for a rare event. Not built. |
| **The site names the member and stops. The job starts again without it.** | Most reasons are found before the first round, so this usually costs one round trip. |

Three cases needed more.

- A scan that a site declines asks again, every 0.5 to 30 s. Each time it would make a window of shared jobs start again, so it must first
  finish one batch alone.
- A site stops all its jobs when its withdrawal list changes, without knowing whom that concerns. The job runs once more before such a
  reason reaches the scans, and that attempt names the members.
- A job that keeps failing its checks does not say which member is at fault. It is halved until one member is left.

## One commit

Each scan has its own lease, and an append took one. Thirty appends for a batch would be thirty synchronous commits. One lease for the
group would have had to change hands whenever a scan joined or moved. An append now takes any number of leases and fails if one is lost.
The scans are then appended one by one, so that only that scan stops. PostgreSQL's stored function was left as it is, so that an existing
ledger needs no migration: the statement calls it without entries to test each lease, and then with them, all in one transaction.

## Who runs together

A new pass waits while others of its analyst's scans are being admitted, for as long as one joins every 20 s. It also pauses for them in its
first 5 s. After that a scan joins where the pass is. Thirty scans from three commands, under the `standard` policy at 14 sites, ran as
six jobs of all thirty, and one job for the deferred variants of seven of them.

A look-up has a scheduler and a window of its own. Sharing the week's would have made it wait until the cursor came round.

## The window

The number of jobs still follows the rate at which they finish. Its floor is now 1.6 jobs for each thread of the largest site, which gives the
64 batches that the prototype simulator asked for at 38 threads. Only jobs whose rows reach the ledger count as finished. Before, a dropped
job counted too, so a restart widened the window.

We first limited the bytes in flight by an estimate of 100 for each row. That guess was wrong for small cohorts, whose rows need more
rounds. All runs below are thirty scans of 40,000 variants and 20,000 people at five sites, once each, in a development build on an
overloaded machine. They sent 390 to 450 bytes for each row.

| window | threads at a site | gateway's peak | coordinator's peak |
|---|---|---|---|
| by the estimate | 10 | 1,422 MB | 90 MB |
| **scaled by the uploads that are seen, starting at four times the estimate** | 38 | 2,219 MB | 60 MB |
| the same, with the C library's allocator held to two arenas | 38 | 870 MB | 41 MB |

The first row is from an earlier commit, and we did not run the estimate alone with 38 threads, where it would allow 64 batches. So the table
does not show what the scaling gains. It does show that most of a gateway's peak was freed memory that the allocator's arenas kept.
With two arenas the gateways took 231 s of CPU instead of 161 s, so two may be too few.

## Several coordinators

Scans were spread evenly over the coordinators, which would split a group. They now go to the coordinator that already has scans of the same
analyst, site set and freeze. So a second coordinator does not make one analyst's week faster. That needs leases on ranges of the genome,
and was not built.

## A wrong guess: ordering the members by their digests

A request's digest depends on its expiry, which comes from the wall clock. The simulation stopped replaying exactly, and its test for that
caught it. Members are in the order of their submission.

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

## Several coordinators

Scans were spread evenly over the coordinators, which would split a group. They now go to the coordinator that already has scans of the same
analyst, site set and freeze. So a second coordinator does not make one analyst's week faster. That needs leases on ranges of the genome,
and was not built.

## A wrong guess: ordering the members by their digests

A request's digest depends on its expiry, which comes from the wall clock. The simulation stopped replaying exactly, and its test for that
caught it. Members are in the order of their submission.

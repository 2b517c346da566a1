# Watching a pass instead of its scans

**The problem.** A study of 2,500 traits has up to 1,024 scans running. Each had a lease, a failure detector that ticked ten times a second, and its own entries in the ledger whenever a site kept it waiting.
The aim was that so many scans cost no more to keep than thirty.

`bench/scheduling.py waiting` pauses one of three gateways for 36 s. These are single runs on a machine with a load of 100 to 200.

| | the coordinator's cores | new entries |
|---|---|---|
| 30 scans, before | 0.024 and 0.019 | 180 and 150 |
| 30 scans, now | 0.010 | 5 |
| 2,500 scans, of which 1,024 run, before | 0.27 and 0.29 | 4,484 and 4,490 |
| the same, if a follower leaves after 10 s without rows | 0.11 | 819 |
| the same, now | 0.054 | 18 |

In the earlier runs the scans had no rows yet, which made no difference to that code. So the aim is nearly met for the ledger, and missed by a factor of five for the CPU.

## The watch

The detector's rules had taken [five attempts](site-timeout.md), and they are about one scan: a site owes *this scan* an answer. We did not want a second set of rules.

| option | verdict |
|---|---|
| One detector for the pass, in place of the scans' | A decline, a hung chunk and a rerun on fewer sites each concern one scan, and other scans' rows would hide them. Ruled out on paper. |
| Tick less often when there are many scans | It cuts the CPU, but not the entries. Ruled out on paper. |
| **Scans follow one detector while nothing sets them apart** | Chosen. |

Rows clear a scan's accounts. So at that moment it is in the same state as every other scan of its pass that has the same sites and timeout, and one detector can go on for all of them. That is the same type, given
the debts of all their jobs. A scan takes a copy of its accounts and goes on alone when a site is lost, when its own attempt ends, or when it has had no rows for 30 s longer than the accounts explain. That
last limit is at most a fiftieth of the timeout, and is all that a site's loss can now be late by. With one follower, the watch sees exactly what the scan's own detector would, so every fault test and the
simulation run through it.

Two mistakes were found before it ran. A scan that had been owed five hours would have lost them to another follower's rows, so it now leaves with the accounts from before those. And a scan that left in the tick
in which it had joined would have taken accounts that were not yet its own.

Its test then failed in 11 of 15 runs on an idle machine. Scans that got rows in the same tick raced for the watch's lock, and the losers did not follow, so they now wait a tick for it.
The test still failed in 2 of 12, which we put down to its only batch ending before the scans' first tick. It now holds that batch for a second, and asserts the same.
Somebody else then confirmed that cause. With the nodes' clocks slowed fivefold, as on a machine that is five times as fast, no scan followed in 8 of 8 runs without the hold, and all did in 8 of 8 with it. On a busy machine at its own speed, all followed in 40 of 40 runs without the hold.
A real scan follows with its next rows, so only the test was at fault.

A scan that has no rows yet still watches by itself. So a study that is submitted during an outage costs what it did.

## The lease stays with the scan

We had planned one lease for the pass. But a scan's lease is also what fences a cancel: revoking it stops a paused coordinator from writing that scan's rows, and disturbs no other scan. With one lease, each cancel
would restart a thousand scans and their models, or need a second mechanism. All leases are already renewed in one commit, and no function of theirs was among the twenty largest in a profile of the run with 819 entries.
What is left there is flat: the supervisor's and the scheduler's walks through the scans twice a second, and the scans that watch by themselves.

## A rejoined site, and others' rows

Seed 13 of the simulation failed once hard rows stayed in their first jobs, before this change. A site was in a crash loop, which let short jobs through and no long ones. A scan that had only long ones left lost the
site, which rejoined half a second later. Other scans' short jobs then cleared its account, and the scan waited a second timeout. Others' rows now count for a rejoined site only once it has been back for 10 s.
We did not make that permanent, since a scan of low priority would then be reduced by one restart hours later.

## A second reading

It looked for a site that is lost too early, or never, and found neither.

- Scans of two freezes can share a watch, and a site may be unready for only one of them. But the other's rows then clear the account, after the stalled scan has left with its own.
- A cancelled follower's lease fails the shared entry only until its driver is dropped, and the next tick writes it again.
- A follower cannot be replaced while it waits, since a new driver needs rows of its own first.

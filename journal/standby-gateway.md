# How does a second gateway take over?

A site whose gateway's machine died stopped every scan until somebody started another. A stress test of 0.4.0 found that a second gateway with the site's key already took over in 6 s, as a side effect of [the rule for duplicates](site-timeout.md#two-gateways-with-one-key).
But both logged errors, the workers stayed with the dead one, and it was not safe.

## Why it was not safe

An election leaves out sites that may be on an old disk, and a gateway knows that it may be so only because it has restarted. Take two gateways that both stay up. The first serves, and is cut off. The second stores an entry, which is published with its help, and then fails.
The first returns without having restarted, and vouches for a log that lacks the entry. With three sites, it and the site that lagged elect a coordinator that has lost its database, and a published entry is gone.

## Options

| design | verdict |
|---|---|
| The two share their disks, and a lock decides | It needs network storage whose locks outlast a partition, and that storage is then the machine that must not die. |
| The standby watches the primary, and takes over when that is silent | Two nodes cannot tell a partition from a death, so both may serve. The rule below would be needed anyway. |
| A gateway turns unsteady whenever a link ends | It misses a primary that stays linked to one coordinator while the standby follows another. |
| An election always takes a paired site for unsteady, and whichever gateway serves stays | Built, and it lost published scans. See below. |
| Either gateway may store, and an election needs promises from both | Sound, but a dead machine then keeps its site out of elections just the same, and the leader needs two links to a site. |
| **Only the primary counts. The standby computes, keeps rows and is sent the log** | Chosen. To the log, a site on its standby is absent, so its proof is unchanged. |

The cost is that at least half of the primaries must be up. Both gateways have a `role`, so that each waits for its turn. A standby never displaces a reachable gateway without one.

**What failed.** An outside test of the first design let three sites fail over one at a time, and brought each primary back to stand by. Then the coordinator lost its database, and all three stale primaries answered first. It led with 14 of 45 entries, and three complete scans were gone.
With five pairs among seven sites, a scan's rows were missing. An election leaves out at most a quarter of the sites, and healed takeovers had added up to more. The design had one scripted schedule, with one pair. The model now switches any number of sites at random, beside its other faults.

Everything else that a gateway keeps already had to survive an old or empty disk: the history comes from the other sites, the withdrawals from the ledger, saved rounds are computed again, and masks are fresh in each epoch. The tests show each for a takeover.
That missed the site's decisions, which [now travel too](standby-decisions.md).

## Which one serves

The primary, from five seconds after its return, which costs an epoch. It then gets the rows that the standby kept meanwhile, so takeovers do not add up. One that could not use its disk is tried once a minute.

Workers that served both gateways at once would spare the ten seconds in which they notice a silent one. That was rejected, since a worker's memory limit would have had to cover two sets of designs.
A worker tries the two addresses in turn, and a gateway that only stands by ends its workers' links.

| the primary is | until the standby serves | until the next epoch |
|---|---|---|
| killed | 2.1 s | 3.6 s |
| paused | 4.5 s | about 10 s |

Those are single runs on loopback, from the coordinator's log. The standby is cold: it builds its models and fetches the site's copy of the ledger after the takeover, and takes part in jobs meanwhile.

## What remains

- A site that imputes has one address for its imputing workers.
- The simulation runs no pair. Only the model of replication and the tests on real processes do.
- The standby's first takeover copies all of the site's rows to it, though the primary may be back in a minute.
- A standby counts as a keeper. Its rows were out of reach while its primary served, which [has since been fixed](bugs/rows-only-on-standbys.md).

The outside tester repeated both failed schedules, and four with up to half of the sites on their standbys for six scans. All held.

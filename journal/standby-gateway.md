# How does a second gateway take over?

A site whose gateway's machine died stopped every scan until somebody started another. A stress test of 0.4.0 found that a second gateway with the site's key already took over in 6 s, as a side effect of [the rule for duplicates](site-timeout.md#two-gateways-with-one-key).
But both logged errors, the workers stayed with the dead one, and it was not safe.

## Why it was not safe

An election leaves out sites that may be on an old disk, and a gateway knows that it may be so only because it has restarted. Take two gateways that both stay up. The first serves, and is cut off. The second stores an entry, which is published with its help, and then fails.
The first returns without having restarted, and vouches for a log that lacks the entry. With three sites, it and the site that lagged elect a coordinator that has lost its database, and a published entry is gone.
`a_gateway_that_stood_by_does_not_vouch_for_what_the_other_stored` plays that schedule.

## Options

| design | verdict |
|---|---|
| The two share their disks, and a lock decides | It needs network storage whose locks outlast a partition, and that storage is then the machine that must not die. |
| The standby watches the primary, and takes over when that is silent | Two nodes cannot tell a partition from a death, so both may serve. The rule below would be needed anyway. |
| A gateway turns unsteady whenever a link ends | It misses a primary that stays linked to one coordinator while the standby follows another. |
| **Each coordinator chooses, and an election always takes a paired site for unsteady** | Chosen. It is safe whichever gateway serves whom, and needs no link between them. |

A paired site still counts in full towards publishing. Its cost is at an election, which leaves out unsteady sites up to a quarter of all. With one pair among 14 sites that needs 9 answers and not 8. With four pairs or more it needs 12, as after a restart of all.
Both gateways must have a `role`, since a primary cannot learn of a standby that first connects while it is cut off. A standby never displaces a reachable gateway without one.

Everything else that a gateway keeps already had to survive an old or empty disk: the history comes from the other sites, the withdrawals from the ledger, saved rounds are computed again, and masks are fresh in each epoch. The tests show each for a takeover.

## Which one serves

The one that serves stays, since a switch back would cost an epoch and gain nothing. If two coordinators choose differently, the primary takes over at both.

Workers that served both gateways at once would spare the ten seconds in which they notice a silent one. That was rejected, since a worker's memory limit would have had to cover two sets of designs.
A worker tries the two addresses in turn, and a gateway that only stands by ends its workers' links.

| the primary is | until the standby serves | until the next epoch |
|---|---|---|
| killed | 2.1 s | 3.6 s |
| paused | 4.5 s | about 10 s |

Those are single runs on loopback, from the coordinator's log. The standby is cold: it builds its models and fetches the site's copy of the ledger after the takeover, and takes part in jobs meanwhile.

## What remains

- A site that imputes has one address for its imputing workers.
- The simulation runs no pair. The model of replication has one scripted schedule.
- The standby's first takeover copies all of the site's rows to it, though the primary may be back in a minute.

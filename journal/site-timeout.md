# When a site is lost

The first sections describe two rules that failed. [Lost time](#lost-time) replaced them, and [the last section](#one-rule) has its present form.

## The problem

"Away beyond the timeout" has to catch a dead site, a paused one, one without workers and one that
crashes every few seconds. It must not catch a slow site, nor the innocent sites that wait for any of
those.

## Options

| the clock runs from | fails on |
|---|---|
| the link closing | a crash loop resets it for ever; a gateway without workers never starts it |
| the last upload | a crash loop uploads round 0 again and again; innocent sites upload nothing while they wait |
| the last published batch | blames nobody in particular, and fires on a slow scan with a short timeout |
| time spent owing, since the last useful upload | chosen at first; it blames a slow site for another's restarts (see the end) |

These were ruled out on paper; only the last was built. A site owes while it is unreachable, has no
workers, or is awaited in some round. An upload is useful if it takes a job further than that site
has taken it in any earlier epoch. Time is counted in ticks, so a coordinator that was itself paused
does not wake up and blame everybody.

## Coming back

A lost site that looks ready and does nothing would be taken back at once, stall the full set for
another timeout, and so on, and the reduced set would never get a turn. So a site must stay ready for
half a second the first time, and four times as long after each further loss.

## A site that says it stays out

At first a site whose files no longer matched was lost at once, so as not to hide its message for six hours.
But then a file that was wrong for a minute stopped a scan, or reduced it for good. Now the message goes into
the ledger, where `scan status` finds it, and the site is asked again after a quarter of the time waited, or 30 s.

It needs a clock of its own: such a site owes nothing, and its uploads for other scans are useful. The clock
restarts when the scan publishes, and only a fresh refusal ends it, so a mended scan that waits its turn is safe.

## A scan that has stopped stays stopped

On a reduced set, the variants that need every group wait. If the site returns while there is other
work, they run. Otherwise the scan ends `incomplete`, and `scan resume` is the analyst's call, so that
`scan wait` has an end.

## A slow site beside one that keeps restarting

The first rule charged every site that owed a round. When one gateway restarts every 1.5 s, each restart discards the
unfinished rounds. The slowest site then owes a round nearly all the time and never makes a useful upload, while the
restarting site is absent only for moments. So the slow site timed out first, and with `reduce` rows were published for
good on the faulty site's group. `tests/faults/test_stalls.py` reproduces that.

| option | outcome |
|---|---|
| Count a repeated upload as progress. | A site whose round takes longer than an epoch lasts never uploads at all. |
| Let gateways report that their workers are busy. | A report is not progress, and it still leaves nobody to blame, so the scan never ends. |
| At each break, charge the breaker with all time since the last progress. | One two-second crash during a slow round could exceed the timeout. |
| **Charge the breaker with the time between its breaks, and restart everybody else's clock.** | Chosen. |

The first three were ruled out on paper. The chosen rule has one known weakness. If one site hangs while another restarts
twice, more than a timeout apart in total and with no progress in between, the second is lost first. The status names the
hung site in the meantime, and no row is published without it.

## Reconnecting for an amendment is not a restart

A gateway reconnects when it accepts an edition of the charter, and again when it changes its key. In 9 of 100,000 simulated schedules,
the other sites' reconnections kept it from making a useful upload in between, so it was charged for that time and a scan with a 2 s timeout
stopped. Each such reconnection brings the coordinator a new endorsement, so a change of the charter now keeps earlier disconnections from being
paired with later ones. A site that keeps restarting gains little from this, since each member endorses an edition only once.

## Timeouts that survive a coordinator's restart

The clocks were in the driver's memory, so a coordinator that restarted daily never gave up on a site. The driver now
writes its waits to the ledger. The same entries let every coordinator tell the analyst why a scan is waiting. They are
written at doubling intervals of at most a tenth of the timeout, which is under 25 entries for a six-hour outage. Storing
one start time instead would charge sites for the coordinator's own downtime. After a restart every site gets three
seconds to reconnect, however long it had been away.

## Two gateways with one key

A new connection must replace the old one, because a gateway that lost power leaves its link open. Two live gateways
therefore displaced each other for ever. Each process now sends a random number. A number that returns after it was
replaced proves that there are two, and the coordinator then keeps whichever is ready.

## Lost time

The second rule failed in both directions ([the bugs](bugs/site-timeout-counts-other-work.md)), because it read counters that belonged to the
site and not to the scan. A reply to `cofit traits` was progress for every scan, and a round that another scan awaited was a debt to all.
Three clocks had three rules for starting again.

A site now has one account with each scan. Its **lost time** is the time that it has kept that scan waiting since the scan last advanced,
and only what reaches the ledger is an advance: an admission, a plan or rows. An upload is not, since a restart discards it.

| the site | is charged | why |
|---|---|---|
| is not ready, or has just declined | all of that time | No job can run. |
| owes the scan a reply | until it sends that reply or one that is ahead of it, which cancels the charge | A slow site answers, and a hung one does not. Only work that began earlier is ahead, so other requests cannot hide a hang for ever. Nor can [a later job's repeated rounds](bugs/repeated-rounds-hide-hang.md). Another site's disconnection or decline cancels the charge too, since it discards the work. A job that is merely abandoned does not, or each scan that gave up would restart the clocks of those behind it. |
| disconnects or declines again | the time since it last did, up to a quarter of the timeout, or its own silence if that is more | The work in between is discarded. But the scan may have been waiting for somebody else, so a few restarts must not suffice. |

The coordinator lists every awaited reply with the scans that it is for. A scan that has no job of its own is owed what the head of its
queue is owed, and that queue's commits count as advances, except against a site that declines this scan. A site that waits for its history
behind a job that waits for other sites says so, and owes nothing meanwhile.

A site is lost when its account is over the timeout and it is still at fault. It keeps the account when it rejoins, so a site that fails
again costs no second timeout: it is lost at its next absence, or after five minutes of silence. A site that was lost while it looked ready
rejoins only after it has been away, since looking ready proves nothing about it. We considered a trial batch on all sites beside the rerun.
It would let such a site rejoin by itself, but a scan would then need two site sets at once.

## Lasting debts

Three bugs remained, all because a scan counted only the replies that its own coordinator awaited in the present epoch. A hang was forgotten at
[each restart of another site](bugs/restarts-hide-hung-site.md), was unseen in [another coordinator's admission](bugs/hang-in-other-admission.md), and
did not end [a scan without a slot](bugs/short-timeout-waits-for-slot.md).

The aim was one clock for each site, with no accounting for setbacks. That cannot work on what a coordinator sees. A slow site beside one that
restarts every second never answers, and must not be lost. A hung one beside it never answers either, and must be. The two tests give the
detector the same observations, so it needs another one.

| option | outcome |
|---|---|
| Let the other sites finish their round after an epoch has broken. | A slow site would then answer. But two attempts at one job would run at once, which the saved rounds must forbid. Ruled out on paper. |
| Treat a site with silent workers as not ready. | One hung chunk would stop admissions, and scans that never read it. Ruled out on paper. |
| **Let the gateway say that its workers are silent.** | Chosen. Workers keep their tasks when a job ends, so this debt outlives the epoch. |

While that report stands, the site's silence goes on through other sites' setbacks, and only a reply that takes a job further ends it. The site that
restarts is then charged only for its absences, since the scan would not have advanced anyway. That was not enough under load: a gateway that lives for a
second had no workers for most of it, so its absences alone reached the timeout 2 s before the hang did. A site that keeps coming back is therefore not lost
while another has a lasting debt, which can cost a second timeout if both faults occur. A dead site is still lost in time. A first draft took the end of the report as an
answer. Other scans' tasks could then have hidden a hung chunk for ever.

A scan that waits for another coordinator's admission takes the recorded silence as a debt of the same kind. It records that under a cause of its own,
so two scans cannot keep each other's records alive. A queued scan [is charged what the running ones record](bugs/queued-scans-have-no-timeout.md), and
gets a driver when that reaches its timeout.

All drivers now wake on one tick and share one census of the sites. Before, each computed every site's health and its own site set ten times a second.
The gain has not been measured.

A gateway whose own read hangs [now reports that too](bugs/hung-gateway-outlasts-restarts.md).

## What a queued scan shows

Scans take turns at admission, so while a site declined it, the last of many showed no cause for minutes. Nor did a scan without a slot name a hung site. A scan without a job now shows
what the scans ahead of it wait for. Another scan's decline is marked as such, and is still not charged to it, since the site may accept this one.

## One rule

The detector had five states of a scan, two flags about other sites, and a condition for each pair of faults that we had met. Queued scans were charged from the ledger by other rules.
We first wrote tests of what the one rule should promise, with the real nodes in virtual time and room for one scan. The timeout is 300 s.

| | before | now |
|---|---|---|
| twelve scans, and a site whose workers hang: the last ends after | 3,603 s | 335 s |
| the same with `reduce` | 3,605 s | 336 s |
| the same with a dead site | 372 s | 334 s |
| a scan behind a patient one, and a dead site | over 310 s | under 310 s |
| a scan loses its slot after 270 s of an outage, and regains it in a later one of 155 s | it stops | it completes |

**The rule.** At each tick a site owes one of three things: its part in the work, its return, or the end of a lasting fault. The scan waits for the sites with the gravest debt, and the tick counts against them.
That order replaces the five states and the exception by which a hung site was lost first. A decline and a disconnection now withdraw the other sites' questions by the same code.

| option | outcome |
|---|---|
| Count from when the site was first asked, and judge only while its workers are silent. | It would pass the tests of a hang beside restarts. But after another site's six-hour outage, a few slow seconds would lose a sound site. Ruled out on paper. |
| Charge a quarter of the timeout after every setback, at once. | One clock fewer, but each restart of the coordinator would charge sound sites. Ruled out on paper. |
| Rank a first absence above a repeated one. | A site that restarted once and then died would not be charged beside another dead one, and `reduce` would wait two timeouts. Ruled out on paper. |
| **Rank an absence by its length: over 10 s, it is lasting.** | Chosen. A site that dies during another's lasting fault is lost up to 10 s late. |
| Give every queued scan a detector. | With 1,000 scans and 250 sites, that is 2.5 million updates a second. A coordinator that runs no scan also sees no advances, and would add up absences for ever. Ruled out on paper. |
| **A queued scan is owed what the running ones are owed now.** | Chosen. Their drivers share their waits in memory, since the ledger's can be half too low. Only another coordinator's come from the ledger. |

**Why a hang cost a timeout for each scan.** The queue's charge was right, but the new driver then got an admission and a plan, which need no workers, and took those for advances. A silence that a driver inherits now goes on for as long
as the site's workers answer nothing. Our first fix still took 3,602 s, because the plan came before the detector's first observation.

**Causes that were wrong or missing.**

- A site that restarted and then stayed away was said to keep reconnecting, for hours.
- A gateway called its workers silent while one was hung, even when others had done its tasks. During another site's outage, it was then blamed and charged too.
- A hung site's own silence was not counted as discarded work, so restarting its gateway now and then put off its loss.
- A scan without a slot gave no reason, and kept its time left for 65 s. With several coordinators it still keeps that, since only one of them knows which scans are finishing.

**What is not one clock.** A reply cancels a silence, and nothing cancels an absence. One setback costs at most a quarter of the timeout, and a site that returns has five minutes to answer. Tests pin each of these, for [the reason above](#lasting-debts).
The detector is no shorter than it was.

**What remained.** A coordinator that restarted [forgot how long its scans had been queued](bugs/restart-forgets-queue-time.md), and a queued scan [gave up over a hung chunk that it did not need](bugs/queued-scan-gives-up-untried.md). Both are fixed. Each further set of scans that gets the slots now waits 10 s.

### Without workers

A second reader tried the rule on real processes: 100 scans, 32 slots and a timeout of 30 s, on an overloaded machine. These are the seconds until the last scan ended, from one run each.

| | the rule as above | now |
|---|---|---|
| a paused gateway | 45 | 44 |
| a paused worker | 101 | 43 |
| the same with `reduce` | 131 | 52 |
| the same, while its gateway keeps restarting | 52 | 51 |
| a worker that is paused for 20 s, so that all complete | 30 | 33 |

The worker that hung in virtual time kept its link, but a gateway soon drops a paused one. The silence before that was then not passed on to the queue. And a site without workers still admits and plans,
which cleared each new driver's account. A site that is not ready now passes on all that it owes, and no advance clears the account of one that the driver has never seen ready.

# What the long runs of the simulation found

[The simulation](../testing/simulation/src/lib.rs) runs a small fixed share of its schedules in every test run. These were the longer runs.

## Before the sites kept the ledger

At commit `e8df58a`, 100,000 fresh seeds (1,000,000 to 1,099,999) were run once. **99,924 passed and 76 failed.** None lost, changed or
misfitted a row, or broke a check on the masks. They held 128,114 faults while a scan was partly published, 24,737 rollbacks of the ledger,
101,733 resumes and 1,729 writes that were fenced off.

| seeds | what happened | what was done |
|---|---|---|
| 63 | A freeze waited for a site that had just left the consortium. It would have given up after ten minutes. | The freeze now gives up at once, and the client tries again. |
| 9 | A scan with a 2 s site timeout stopped, because a site reconnected for an amendment and then again for a new key or edition. | Those reconnections no longer count as [restarts](site-timeout.md). |
| 4 | A scan was rightly held after a site joined, and the simulated analyst never had it approved. | The simulated analyst now has that one kind of hold approved. |

Of the 76, 75 replayed on another machine. All pass after those changes, but the other seeds were not run again. With the first scenario alone, seeds 0 to 9,999 had passed at
`dbbc7e4`, `badb867` and `3384b04`.

Since the site timeout counts [lost time](site-timeout.md#lost-time), 1,200 fresh seeds (3,000,000 to 3,001,199) have been run, and all
passed. An earlier run of 400 had two failures. In one, a later request could end a hung site's silence, which is fixed. In the other, the checker
did not allow for a hung site that still answers some of the scan's rounds from sums that it had kept.

At `c74f79c`, 10,000 fresh seeds (7,000,000 to 7,009,999) were run, and three failed. In the one that we traced, the checker [counted a scan's planning as a site's
hang](bugs/simulation-counted-planning-as-hang.md). Those three pass since that was corrected.

At `68aa4c1`, 9,000 fresh seeds (9,000,000 to 9,008,999) were run, and in two a lost site timed out late. A run after their fixes found a third such case.
All three were defects of the coordinator, and are fixed. After that, 2,000 fresh seeds (9,200,000 to 9,201,999) passed.

At `68aa4c1a`, two of 8,000 fresh seeds failed, each because a site timed out late. One site [declined while the pass waited for
admissions](bugs/decline-uncounted-while-pass-waits.md), and one [hung and repeated earlier rounds](bugs/repeated-rounds-hide-hang.md).
Of 2,000 more, one failed because [a rerun's admission cleared a site's lost time](bugs/reduced-admission-clears-lost-time.md).
All three defects are fixed, and `./test.sh` runs those seeds.

Shorter runs had found two other defects, which are fixed too:

- A client with an older charter took a coordinator with a new key for an impostor, if that coordinator was briefly unable to answer.
- A damaged copy of a scan's phenotypes failed the scan, although the files had not changed.

## Lost disks

The first 3,000 schedules of lost disks (seeds 0 to 2,999, at about `69df411e`) had four failures. Shorter runs before them had found
the first two defects below, and a later one the last.

| seed | what happened | what was done |
|---|---|---|
| 17 | A batch with a damaged hash was left out of every export, and nothing healed it. | Every read is verified, so the database is set aside. |
| 124 | Damage before anything was published stopped a new consortium for good. | Such a database is set aside too. |
| 530 | **48 rows were lost.** Six sites left while two of the other three were reconnecting, so the removal completed with one copy. | A removal waits for enough copies at the sites that stay. |
| 904 | A shared database went back to the same entries and an older term. One coordinator took itself for a standby, and never recorded a revocation. | The leader records its term again. |
| 2920, 2969 | A freeze was never published, and a confirmed scan was unknown for a moment. We inferred that a standby with a copy of the leader's database took it for shared. | Only a write by the other coordinator shows that. |
| 100173 | A second coordinator reported a site as catching up for as long as the ledger was idle. | A site tells every coordinator when it becomes steady. |

We planted the five [wrong rules](replication-rules.md). Random faults caught "no terms" and "replies outlive their links" within six
schedules, the second only as a site that never catches up. They did not catch the other three in a short run, so three splits
of the network are now aimed at those. With them, counting a restarted site at once failed 13 of 200 schedules, and keeping a term
failed 4. Making a site steady once it is shown the log needed a leader that has not begun to serve, since one that has stands down
without half of the sites. Seed 18 then published two histories.

Fresh seeds were then run once each:

| schedules | commit | seeds from | run | failed |
|---|---|---|---|---|
| lost disks | about `43fba47e` | 100,000 | 3,200 | 7, which pass since the last two fixes above |
| lost disks | `5e88d6cd` | 200,000 | 1,750 | 0 |
| lost disks | `78191845` | 300,000 | 3,200 | 1 |
| the others | `78191845` | 400,000 | 600 | 2 |

A second reader traced those last three. None is a loss or a wrong answer within the tolerance, and the system was not changed for them.

**302,699 was a defect of the schedule.** Everything was killed at 3.33 s, and the removal of five of 14 sites was proposed at 3.44 s. The
schedule then started only the nine that were to stay. An election needed 12, so the coordinator waited and named the five, as it should: the
manual says to leave a leaving site's gateway running. Now "everything restarts" starts all that it killed. A single site that is killed
as it leaves still stays down.

**400,400 and 400,535 are beyond the tolerance.** The database and six of seven sites go back, where two are tolerated, and the seventh
is out of reach for 18 s and 3 s. Six restarted sites elect a leader, which publishes a second history from entry 32 and 46. No reachable node
knows better, since the simulated analyst keeps no position between readings. The ledger is declared rolled back 4.4 s and 0.07 s after
the seventh connects, the first after waiting for an election. It takes seven sites, since of six that restart all are needed.

The checkers asked for one history there, which is [not promised](../docs/limits.md#lost-disks). We could have had fewer sites go back, but
would then no longer test this case. So the faults are the same. Only if the sites that went back can elect by themselves, and two histories
were indeed published, *durable*, *kept*, *lasting* and *unmixed* are judged up to the rollback, and every later export must be refused as
rolled back. The other promises are judged to the end. The planted bug `SecondHistoryServed`, in which the seventh site never objects, shows that this checker can still fail.

Both traces also showed that [putting the newest database back does not undo the second history](bugs/second-history-outranks-backup.md).

Fresh seeds from 700,000, at `c50569f5`, then had these failures.

| seed | what happened | verdict |
|---|---|---|
| 701,605 | [A coordinator's new key locked out the leaving sites](bugs/new-key-locks-out-leaving-sites.md). | A hang within the tolerance. Fixed since. |
| 703,433, lost disks | [A freeze was published without a document](bugs/freeze-outlives-its-document.md), so a complete scan could not be read. | A defect within the tolerance. Fixed since. |
| 704,228, lost disks | An unpublished batch was lost with the database, and computed again as entry 19 with the same hash. The checker counts both writes as published. | A defect of the checker, which now takes the last write before the entry was published. One after that still counts as a repeat. |
| 705,798 | Six of seven sites went back, as in 400,400. | Beyond the tolerance. It passes with the corrected checkers. |
| 709,817 | Six of seven sites went back. | Likewise. |

Those were five of the 10,000 seeds from 700,000. Seed 703,433 has passed since a freeze waits for its list to be published. With that fix and the corrected
checkers (`80a064ad`), all 10,000 seeds from 710,000 passed. Three quarters of each run were schedules of lost disks.

## After the shared pass, saved rounds and relays

**All of 20,000 fresh seeds passed:** 12,000,000 to 12,000,999, and 12,100,000 to 12,118,999. Of those, 14,800 were schedules of lost disks. They had 69,201 empty, old, forked
or damaged databases, 63,320 old or empty disks at sites, and 3,847 leaders that never returned. The build was renewed during the run. The first 1,900 ran at `ee935665`,
the last 10,100 at `a620313b`, and the rest on builds in between.

The five wrong rules were planted again, and were caught at these seeds of lost disks: no terms at 30, replies that outlive their links at 0, a restarted site that counts at once at 17,
one that counts once it is shown the log at 18, and a term that outlives its database at 49.

## Damaged copies

No earlier schedule could show [damage at an idle site](bugs/idle-site-loses-log.md), since the sites' copies were in memory. With `--damaged-copies` they are files,
which are flipped, zeroed, cut, deleted or out of reach, one at a time. Sites are killed during repairs, and after an idle minute the copies in the files are counted.
Each schedule ends with lost databases, and either a damaged entry at every site or a skipped site. Single reads and syncs do not fail here; `tests/faults` covers those.

Seed 415 found [a cut file that never healed](bugs/repair-of-copy-misses-damage.md). We also planted five earlier bugs, and ran the first 48 schedules on each:

| planted bug | schedules that failed |
|---|---|
| An idle site checks nothing. | 33 |
| A rebuild keeps no row. | 17 |
| A refill reads one site only. | 16 |
| A keeper with a dead disk is never replaced. | 4 |
| Any sites can elect a leader while one is skipped. | 1 |

# An outside check of the ledger that the sites keep

A tester who had written none of it listed what [the ledger's page](../docs/ledger.md) and the keepers' page (now a part of it) promise,
recorded what clients sent and got while disks were lost, and checked the record. The load and its checker share no code with cofit or its tests.

## Method

Each run had 14 sites of about 140 people, one coordinator or one with a standby, and the settings that `local up` writes. Every member had its own
charter file. Two analysts submitted scans throughout. Two more listed and exported them, and one of those remembered no position, so that it could not
warn the coordinator. Faults came in episodes. The next began as soon as `doctor` called every site ready, and nobody ran a command to mend anything.
The four sites that lost their disks were mostly keepers of the newest scan. Each run ended by emptying the database and exporting every scan again.

Ten runs, at `9ff80378`, just before it, and at `43fba47e`, had 13,010 commands, 720 printed ids, 139 episodes and 770 old, empty, forked or damaged disks.
Nine had 6,144 variants, and one 73,728. One of them stopped early, for the first of the tester's mistakes below.

| promise | tried | outcome |
|---|---|---|
| A database that is empty, old, forked or damaged is refilled, also with four sites' disks | each, with the charter as old; damage and deletion while it ran; flipped bits in each table and index; five losses within seconds | Held. A new scan was complete after 3 to 9 s in each run's median, and 26 s at worst. |
| A site catches up before it counts | seven sites published alone, four of them lost their disks and the others were cut off; all 14 lost theirs, four at a time | Held. |
| Results are served after all restart with two sites gone | also with five disks lost | Held. |
| Nothing is missing after a scan's five keepers leave | up to three such changes; the database lost in the middle; four leavers dead; leavers that kept running; a scan's whole group | Held, but for findings 2 and 3. |
| A standby with an empty disk publishes within a minute | the leader killed, paused, or cut off from 7 to 14 sites | 9 to 11 s after a kill and 15 s after a pause, with small ledgers. Finding 1. |
| A printed id stays, runs once and finishes | submissions were interrupted and repeated | Held, but for finding 1. Only withdrawals and cancels ended scans. |
| Every export stays the same | 4,382 were compared byte for byte | Held. The evidence in the provenance file beside it changes after an amendment. |
| Rows equal the pooled fit | 85,108 were fitted again | At most 6.4e-8 off. |
| A confirmed withdrawal, revocation, approval or cancel survives | five disks were lost straight afterwards, with the withdrawal list or the charter | Held. |
| Beyond the limit, nothing is served in silence | 5, then 8 to 11, then all 14 sites went back with the coordinator | Held. Exports counted their missing rows and failed. With all 14, nothing was served until `accept-loss`. Finding 4. |

## Findings

All came from aimed trials, and none from those ten runs.

1. **A replaced leader denied a printed id,** in three tries of three. The sites saw their links close, while the leader saw only silence. A standby
   that had the whole log confirmed a scan 0.5 s later, and the old leader served for 3 s. Fixed: a new leader now waits for that.
2. **`local up` never returned after five sites had left a stopped cluster.** It did not start their gateways, which were still voters and keepers.
   Fixed: it runs them until its freeze.
3. [Keepers that stay away while they are removed are locked out with the only copies](bugs/removal-locks-out-last-keepers.md). Fixed since.
4. [An analyst remembers no position for a printed id](bugs/submit-keeps-no-position.md). Fixed since.
5. [A standby does not learn of an edition that only the log has](bugs/standby-lacks-logged-edition.md). Fixed since.

The tester was wrong three times. The load first waited for `doctor` to pass after a revocation, which finding 5 prevents. It then took the exit code for
a confirmation, though `doctor` only warns while too few sites have stored an edition. And "database is locked" at every site came from nodes of an earlier trial.

## After the fixes

At `78191845`, two runs of eight minutes broke no promise: 5,036 commands, 312 ids, 276 lost disks, 1,705 exports compared and 37,237 rows fitted again.
A standby now took 14 to 17 s. The trial of finding 1 passed three times, and still failed on the earlier program. The checker caught each of seven errors
that were planted in a record.

In one more trial beyond the limit, five of the seven sites that had published two requests went back with the coordinator, and the other two were away.
The ledger went on without those requests. It stopped serving within a second of the two sites' return, and `accept-loss` started it again.

**Not checked:** PostgreSQL, a week's results, power cuts, full disks, upgrades, rotated keys, and separate machines.

## After the last fix

The same load and checker ran again at `80a064ad`, with one coordinator and with a standby: 5,614 commands, 360 scans and 330 lost disks. The checker found no broken promise.
1,881 exports were the same byte for byte, and the worst refitted row was off by 6.2e-8. Three takeovers took 14.0 to 14.8 s.

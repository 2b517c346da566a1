# What may grow with the ledger?

Up to 0.4.0 the log had an entry for each batch of each scan: 17,579 for 9 million variants, and 27 million after a year's 1,560 scans. A stress test of 0.4.0 found three waits that grew with it.
By extrapolation to that year, a takeover took 35 minutes, a gateway's start 114 s, and a backup with nothing new read 320 GB. The targets were 30 s, 2 s and a few seconds.

## Options

| design | takeover | gateway's start | backup | an empty database | verdict |
|---|---|---|---|---|---|
| **Keep the log, and let no wait depend on its length** | constant | constant | what is new | linear | chosen: it deletes nothing, and changes no stored or signed format |
| **One entry for about 32 batches of a scan** | 26 times less | the same | unchanged | the same | chosen too, for what stays linear. Larger bundles would make rows wait for minutes, and look-ups read megabytes |
| One entry for each commit of a pass, whose list of batches is dropped once their scans are sealed | grows with running time: 560,000 entries a year | the same | unchanged | the same | a batch would no longer be an entry. Readers' cursors, keepers' marks, claims, checks and repairs would all need a second form beside the one that earlier releases keep |
| Keep only the digest of a finished scan's entries | linear: 877 MB a year | linear | unchanged | linear | a smaller constant, and a new kind of hole |
| Begin a new chain from a snapshot | constant | constant | a new backup each time | constant | a position that a site, an analyst or a backup remembers could no longer be checked, and that check is what finds a rollback |
| Summaries of segments, whose batches are fetched later | constant | needs the first row too | needs it too | constant | [remains](#what-remains) |

The rejected designs were ruled out on paper. Shortening the log meets no target by itself: a backup's cost is its rows, and a standby without rows would fetch 320 GB after its takeover, with no backup possible meanwhile.

## The changes

**A standby follows.** Every two seconds it fetches what the sites know to be published, checks it against that signed position, and then fetches the rows from their keepers. It uses the code of a refill.
It follows only along its own history. A database with other published entries is left alone, since an approver may want to keep them.
The database's term dates its entries for such a decision, so a standby records one less than the leader's. The leader's own number would tell two standbys on one database that it is the leader's.

**A former leader drops its unpublished end.** A leader that is killed during a scan nearly always has entries that no site got. Its whole database used to be set aside for them, so each failover would have cost the next standby a refill and a second copy's room.
Those entries now move to the table `dropped_entries`. The database refuses that for any entry up to its watermark, and it happens only after the sites' log has been checked from that point to a signed position.

**A gateway reads the last 16,384 entries at its start,** if its file says that the log had no gap. The periodic check reads the rest at once, and now verifies the chain too. Damage that arose while a gateway ran already went unseen for days, so the rules never relied on a whole read.
A gap that was found is remembered, a rebuilt file is read whole, and so is the log after any error. The first start after an upgrade reads it whole once.

Reading that code showed a worse fault. A check that takes over a minute is a fault, and every fault called for another read of the whole log. From about 800 scans on, a gateway would never have become healthy. Only errors of the database itself now do that.

**A backup reads back what it has added, and 256 MB of the rest in turn.** Any doubt leads to the whole check, as does a backup of up to that size. Reading a share that grows with the time since the last run was rejected, since a nightly backup would again grow with the ledger.
So decay of a large backup's old part is found later than before, unless somebody runs `ledger check`.

**A coordinator's start** counted the events of each page a second time in the table, and so read every batch's entry once the events passed 8 MB. A long range is now counted in another index.

**A long scan's batches are bundled.** The coordinator gathers a scan's signed batches before any keeper sees them, and the bundle is the body of an ordinary entry. So the chain, the keepers' marks, repairs and backups treat it as one large batch,
and nothing that is stored is ever rewritten: there is no compaction that a fault could interrupt. Readers get the batches, whose signatures are unchanged.
A batch waits for a thirty-second part of its scan's age, and at most 30 s. So first rows come at once, and a crash recomputes about 3% more. A genome takes about 680 entries at any pace up to a second for each batch.
An entry names its variants in runs of full words, which version 3 of both schemas claims in a table of its own. Without that, the list would have been most of the entry.

An import without triggers was tried and taken out again. The tests of backups showed that it also silenced the database's own checks, and bundles save far more.

## Measurements

`bench/takeover.py --sites 3 --variants 1` gives the log its true length, with one row in each batch. Its bundles are padded to 26 batches. The sites are 80 ms and 200 Mbit/s from the coordinators. Each figure is one run, in seconds, in memory, on a machine with three times as many busy threads as cores.

| | 6 scans: before | without bundles | with | 60 scans: before | without bundles | with |
|---|---|---|---|---|---|---|
| entries | 105,000 | 105,000 | 4,100 | 1,055,000 | 1,055,000 | 41,000 |
| takeover | 12.6 | 0.2 | 0.8 | 222 | 0.6 | 0.7 |
| the gateways' start | 0.4 | 0.4 | 0.4 | 6.8 | 0.5 | 0.7 |
| a backup with nothing new | 2.3 | 2.4 | 1.4 | 29.1 | 0.4 | 1.5 |
| a coordinator without its disk | 12.6 | 12.9 | 9.1 | 166 | 142 | 12.5 |

The leader is killed, so its links close at once. One that falls silent takes about ten seconds more to be replaced. The smaller backup is under 256 MB, and so is read whole. Every log has 100 MB of documents, as for a genome's freeze, which take most of the 9 s.

`--scans 1560 --batches 676 --together 1` has a year's scans and its 1.06 million entries, but only one row in each entry. The gateways started in 0.5 s and the coordinator in 1.2 s, and a backup with nothing new took 1.0 s.
The run was ended early, with eight busy threads for each core. After ten minutes the standby had the whole log but only half of the rows, which took three minutes for 60 scans; the cause is unknown. It led 0.1 s after the leader was killed, by its log. No run had a year's rows.

Twelve linear scans of 400,000 variants at six sites took 10,166 entries without bundles and 979 with them. The coordinator's CPU fell from 10.4 to 7.9 s, and the time stayed at 67 s, in one run each. Such short scans spend most of their time on small bundles.

`bench/promises --standby` ran once with bundles, through 124 faults, and every promise about rows held. `only_changes_end_scans` failed: `study approve` refused a hold that must be approved by itself, which the load's approver cannot tell from the distance check's words.

## What still grows

| what | with | after 1,560 scans, by extrapolation | what waits for it |
|---|---|---|---|
| A coordinator with an empty database, and no standby | entries | 140 s, and hours for the rows | everything, and then only backups and old exports' speed |
| The background checks after each start of a gateway or a coordinator | entries and rows | hours, at a limited pace | nothing |
| The whole read of a site's log, at the first start after an upgrade and after an error | entries | 7 s | that site |
| The count of entries by which a coordinator on PostgreSQL finds lost rows at its start | entries | not measured | that start |
| The log at each site | entries | 350 MB | |
| The rows | rows | 700 GB at the coordinator, and five copies at the sites, until they are [retired](retirement.md) | |
| The replay of events at a coordinator's start | scans | 1.2 s | that start |

A gateway that has not yet verified its old entries cannot vouch for a damaged one. Each piece that it sends is checked as it is read, and again against a signed position, and a receipt reads every body that it names.
A large backup's old part is read again only after one backup for each 256 MB, and its indexes only by `ledger check`.

## What remains

1. **An empty database that serves at once.** The leader would sign a summary of each segment of the log, with its events and each scan's count. A refill would check the summaries, serve, and fetch the batches' entries as it now fetches rows.
2. **Background checks that go on where they stopped,** so that a node which restarts daily still reaches the end of a large copy. They [have since been built](bugs/checks-restart-from-the-beginning.md).

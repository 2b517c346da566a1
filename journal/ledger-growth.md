# What may grow with the ledger?

The log has an entry for each batch of each scan: 17,579 for 9 million variants, and 27 million after a year's 1,560 scans. A stress test of 0.4.0 found three waits that grew with it.
By extrapolation to that year, a takeover took 35 minutes, a gateway's start 114 s, and a backup with nothing new read 320 GB. The targets were 30 s, 2 s and a few seconds.

## Options

| design | takeover | gateway's start | backup | an empty database | verdict |
|---|---|---|---|---|---|
| **Keep the log, and let no wait depend on its length** | constant | constant | what is new | linear | chosen: it deletes nothing, and changes no stored or signed format |
| One entry for 64 or more batches of a scan | 64 times less at best | the same | unchanged | the same | rows wait up to minutes to be published, and a crash loses that work. With a limit of 10 s, a pass of 256 scans that takes five hours is only ten times shorter |
| One entry for each commit of a pass, whose list of batches is dropped once their scans are sealed | grows with running time: 560,000 entries a year | the same | unchanged | the same | a batch would no longer be an entry. Readers' cursors, keepers' marks, claims, checks and repairs would all need a second form beside the one that earlier releases keep |
| Keep only the digest of a finished scan's entries | linear: 877 MB a year | linear | unchanged | linear | a smaller constant, and a new kind of hole |
| Begin a new chain from a snapshot | constant | constant | a new backup each time | constant | a position that a site, an analyst or a backup remembers could no longer be checked, and that check is what finds a rollback |
| Summaries of segments, whose batches are fetched later | constant | needs the first row too | needs it too | constant | the next step; see below |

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

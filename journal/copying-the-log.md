# How does the coordinator copy its log, and whom does it believe?

The sites only witnessed a position, so a lost database lost every result. The rules of replication are a state machine without I/O.
This entry is about putting them into the coordinator and the gateway.

## Who leads

The design chose the leader by a lease in the database, and added a second rule for a standby that has no lease to share. We kept only the
second: every coordinator asks the sites, and a site stays with its leader while that link is alive. A killed leader is then replaced as soon
as its links close, where a lease takes ten seconds. A coordinator that does not lead serves only if its database has the leader's term and
the sites' best log, and another coordinator has answered a challenge in it. We first thought that the term alone shows
that two share a database. The simulation then gave a standby a copy of the leader's, and it served that.

Polling the sites each second would have added 86,400 lines a day to each audit log. So a site says once that it has news, and is then asked again.

## Whom to believe

Before, no site could stop the ledger, since only a coordinator's signature counted. Paxos adopts a log on one site's word, which would let
that site add an edition of the charter. Options:

| option | outcome |
|---|---|
| trust the sites | the threat model allows it, but it gives up a property that was tested |
| sign only terms and published positions | the first plan. A site could still append a tail under a true term |
| sign every term, position and set of voters | chosen. A report is ignored unless each of its parts has a proof |

A refill checks the whole chain against the signed head before it imports anything. Importing page by page looked safe, since a false page
fails at the end. It is not: the false entries would stay as the database's own tail, and a later election could keep them.

Revoking a key used to void its positions. It cannot now, because a hub that burns loses its key with its disk, and the sites' log must
outlive both. A thief could then take the highest term for good, so a site refuses a term or a generation that is ahead of its clock.

## What went wrong

- A coordinator that lacked a published position fetched it from the site that had it. With two published histories, which takes a start
  under `skip_witnesses`, it traded one for the other about 60 times in a few seconds, and set a database aside each time. It now gives up only entries that nobody knows to be published.
- A scan was reported complete before its end was published, and an accepted loss then made it a failed one. Completion now waits for publication.
- Accepting the loss of most sites took one term, in the new generation. An approver whose revocation only the sites' log knew could have
  started it. It now takes two terms, and the approver is checked between them.
- A leader that was replaced during a pause of a few seconds listed its old scans on waking. Its links looked alive, since they delivered
  old heartbeats first. Beside a standby, it now asks the sites again after any pause of three seconds.
- When only the sites saw their links to the leader close, a standby confirmed a scan within half a second, and the old leader denied that
  scan for three more. A new leader now waits out the old one, unless they share a database.

## Who remembers a loss

A coordinator kept a lost position only in memory. After a restart it served the shorter ledger until the analyst who knew better came back.

| where to keep it | outcome |
|---|---|
| the database, or a file beside it | goes with the very disk that is in doubt, and a standby would take over and serve the shorter ledger |
| each site's newest published position | cannot hold a position on a fork that is shorter than the served log |
| a file of its own at every site | chosen. A site shows it before its first reply, so every election hears of it |

The first signature is passed on, so that revoking a stolen key still voids a generation that the thief made up.

## What remains

- An entry that a lying coordinator copies to the sites stays in the log. If it cannot be read, [an approver must give it up](bugs/unreadable-entry-stops-ledger.md).
- A standby used to fetch the log only when it took over, as in the figures below. It now [follows the log](ledger-growth.md).

## Figures

These are single runs on one busy machine, over loopback and on a RAM disk. The log had 527,000 made-up batches, as 30 scans of nine million
variants would, with notes of 100 bytes.

| what | result |
|---|---|
| a site's copy of that log | 176 MB, or 333 bytes an entry |
| copying it to three sites | 13 s |
| from killing the leader until a standby with an empty database had completed a new scan | 30 s, of which the refill took 24 |

## A takeover with a week's rows

That run had no rows and no distance. [`bench/takeover.py`](../bench/takeover.py) adds both: the sites keep every batch, the log has 100 MB for a genome's
freeze, and each site is 80 ms away at 200 Mbit/s. The batches are numbered copies of real ones, so only two small real scans were exported, and those were unchanged.
A week at 14 sites needs 45 GB, and we had 30. So the whole week ran at three sites, and 18 of its 30 scans at 14.

These are single runs on a RAM disk, while three to six times as many threads as cores were busy. Times are seconds since the leader was killed.

| sites | rows | database | build | first answer | two old exports | new rows | all rows back |
|---|---|---|---|---|---|---|---|
| 3 | 9 million | 0.3 GB | `ee935665` | 16 | 17 | 20 | 26 |
| | | | with both changes | 16 | 16 | 19 | 26 |
| 3 | 270 million | 5.3 GB | `ee935665` | 62 | 63 | **67** | 430 |
| | | | with both changes | 46 | 47 | **50** | 420 |
| 14 | 27 million | 0.7 GB | `ee935665` | 22 | 24 | 29 | 63 |
| | | | with both changes | 23 | 24 | 29 | 65 |
| 14 | 162 million | 4.1 GB | with both changes | 37 | 39 | 44 | 284 |

The week missed its minute, for two reasons.

- Each megabyte of the log waited for a round trip. Eight parts are now fetched at once. We did not time this change alone.
- SQLite wrote each insert's statement journal to a file in `/tmp`. With those in memory, importing 100,000 entries fell from 4.5 to 3.3 s, which is 6 s of a week's.
  Appending them, with tiny bodies, fell from 6.0 to 4.5 s.

The two sizes at 14 sites extrapolate to 56 s for a week, which leaves little slack. The wait also grows with the whole log, by about a second for each scan that
was ever run. Only a standby that follows the log before it is needed would end that. Rows come back at 14 MB/s, since four fetches at a time each wait for their round trips.

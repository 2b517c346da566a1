# Which sites keep a scan's rows, and what that costs

## The problem

The coordinator's database held the only copy of every row. Every site can store the log, which names each batch by its
digest. The rows are too large for that: 1,000 scans of 9 million variants take over 200 GB.

## Choosing keepers

| option | verdict |
|---|---|
| every signer | nearly three times the disk of five copies at 14 sites, and twenty times at 100 |
| five for each batch | any five lost disks would take some batch of every scan |
| the five with most room, for each scan | thirty scans that start together would all get the same five |
| a table of keepers in the ledger | one more stored record, which says nothing about a disk that has since been emptied |
| **five for each scan and site set, by weighted rendezvous hashing; sites report what they have** | chosen |

A site stores a *mark* for each scan and site set: the ledger position up to which it has every batch. The mark is in the same
file as the rows, so an old disk has an old mark. Listing all digests at each connection would cost 32 bytes for each kept batch.
A count or a sum of digests would be spoilt by batches that were stored and never appended.

Batches go to their keepers at the end of each job, and not in the commit. Jobs run side by side while commits do not, and a site
without room can then decline like any other, with the usual status and timeout. A signer is sent only the record's digest and
its signatures, since it still has the record. That is about 1 kB in place of 11 at 14 sites.

A batch's note named every site. It now lists the differences between the sites' byte counts in site order, which
takes under 350 bytes at 100 sites in a test where the old form takes over 1,200.

## Wrong guesses

- **That a removal may be recorded once no copy is under way.** Every site reconnects when it accepts an edition. The simulation
  (`--lost-disks`, seed 530) removed six of nine sites while two of the others were away for that moment. One copy remained, and an old
  disk lost 48 rows. The removal now needs more whole copies than the log tolerates old disks.
- **That a batch which no connected site has is lost.** Leaving sites reconnect too, so a coordinator with an empty database could
  have published their removal without their rows. It now waits ten minutes for them. The test for this found that a removed site's
  gateway refused to start, although it was still needed.
- **That ten minutes are enough.** A review found that a keeper which stayed away for longer could never connect again, so four lost
  disks and the coordinator's lost its rows for good. Waiting without end would let a site that is gone block every later request and
  revocation. So a removed site may connect whenever rows are missing. It is asked only for those, and has no say about the log.
- **That a scan's id is a good key for the hash.** It was random, so the simulation no longer replayed. The key is now the sequence
  number of the submission, and scans are copied in that order.
- **That nothing is published while a signer is paused.** A test relied on that. A batch that the site has already signed is now
  published two seconds later, once another keeper has taken its place.

## What it costs

`bench/publishing.py --refill` runs nine linear scans of 200,000 variants over 14 sites with 7,000 people in all. Rows then
come as fast as the nodes can publish them, which is the worst case for this change. Other changes to the scheduler lie between the two builds.

| 1.8 million rows | e75d93ed | with keepers and the log |
|---|---|---|
| the coordinator's database | 45 MB | 46 MB |
| rows, at all sites together | none | 217 MB, or 24 bytes for each row and copy |
| the log at each site, with the variant list | none | 2.1 MB |
| all audit logs | 6.3 MB | 7.3 MB |

Keepers alone raised the traffic between all nodes from 1,072.0 to 1,075.2 MB, in a run with 40,000 variants before those other
changes. At 24 bytes a row, 30 scans of 9 million variants put 2.3 GB of rows on each of 14 sites.

Three turns each on an idle AMD EPYC with 32 cores gave these ranges, in seconds.

| | e75d93ed | 75f4d6a5 |
|---|---|---|
| publishing | 18.2 to 20.1 | 18.1 to 19.2 |
| the coordinator's CPU | 10.5 to 11.1 | 11.3 to 12.1 |
| the gateways' CPU | 129 to 133 | 131 to 137 |
| the workers' CPU | 126 to 134 | 123 to 129 |
| until an emptied gateway is ready | | 1.2 to 1.3 |
| until an emptied coordinator is ready | | 0.65 to 0.73 |
| the exports; from the emptied coordinator | | 3.1; 4.0 to 4.5 |

At `a620313b` the sizes were the same, but for 9.9 MB of audit logs. The coordinator took 8.8 s of CPU, and had all its rows back 1.6 s after losing them. That was one run on a busy machine.

## A quota for the log

An analyst could grow the log without bound, by 16 MB with each part of a variant list. A site that refused entries at its quota would also refuse the cancel or the
revocation that ends the flood. A veto by any full site would let one site stop all scans. So the coordinator refuses new lists, freezes, scans, resumes and priorities once most sites are
full, which each site checks every ten seconds. A site with a smaller quota than most can still be taken past it.

We also considered a reserve beyond the quota, after which a site would stop storing the log. Rows alone fill a quota in ordinary use, so sound sites would drop out one by one.
Each new entry would have fewer copies, and once most had dropped out, no revocation or withdrawal could be published. This was ruled out on paper.

There is no fourth way: an entry that a full site has no room for is stored there all the same, has one copy fewer, or is not made. A full site could skip entries only while
the others make a quorum. But it would then have to fetch them all, and pass its quota, just when another site fails, and until then every entry would have less slack.

## Surplus copies

A keeper that returns after it was replaced has a sixth copy. A site that deleted rows on a coordinator's word would let one stolen key destroy every copy, so it asks for proof.

| proof | verdict |
|---|---|
| Five other sites sign that they have the rows | two sites that vouch for each other both delete, and old receipts count for ever |
| The same, but only from sites that come earlier in a fixed order | safe, but the keepers are not the first five once one is full or has been replaced |
| **Receipts that answer the site's fresh challenge, which it voids when it vouches itself** | chosen |

Of all sites that delete a body, take the one with the latest challenge. Its five signers had the body after that challenge, and each could delete it only with a later one. So five copies remain, in whatever order a coordinator asks.
The leader deletes one copy at a time, and only for a scan that has ended, while no copy is lacking. The file does not shrink, but its free pages count as room.

`cofit-simulation --surplus` counts every site's store each 20 ms, through kills, cuts, damage and old disks. It found two faults before the change landed. A standby that took over still believed the reports from before a deletion,
so it now asks for new ones. And a deletion that met a damaged entry tried again for ever, without having it mended.

## What remains

Nothing deletes a batch that was stored and never appended. A dishonest coordinator can fill a site's quota, and a dishonest site can claim to have rows that it lacks, in a receipt too.

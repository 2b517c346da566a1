# Damaged and rolled-back ledgers

## The problem

In release 0.1.0, one flipped bit in an entry stopped its scan's export and every full backup, and nothing could repair it.
`doctor` read only the newest entry. A coordinator that stayed up could serve a ledger that had gone back, and the way to
accept a loss was for every site to delete a file, which left no record and let a scan publish other rows under the same id.

## Damage

| option for a repair | outcome |
|---|---|
| Rebuild a new ledger from the damaged one and a backup. | It handles any damage, but needs the coordinators stopped and twice the disk. It remains the last resort. |
| **Replace rows in place, with the insert-only triggers lifted for one transaction.** | Chosen. The chain says which hash a replacement must have, so the source need not be trusted. |

`crates/ledger/tests/ledger/damage.rs` flips every fifth non-zero byte of a small database's tables and indices. Each flip must be
found, or change nothing that a coordinator can read. Of the 146 flips that were found, 118 were repaired in place.

SQLite's write-ahead log was the surprise. Closing never checkpoints it, so after a clean stop a small ledger was 2.8 MB of
log beside a 74 KB database. SQLite takes a frame with a bad checksum for the end of the log, so one flipped bit there
silently dropped every later commit. The log is now emptied after each event, which includes the end of every scan, and the
check reads the frames' checksums itself.

A damaged batch is left out of an export. A damaged event cannot simply be skipped, since it might have been a cancellation
or a revocation. Refusing to serve anything would make one bit cost every result, so the coordinator reads but does not write.

## A coordinator that stays up

Sites used to report their position only to the coordinator that had announced it. They now tell every coordinator. That
leaves a coordinator that missed both the entries and the reports, because it was cut off.

| option | outcome |
|---|---|
| Serve only while a majority of sites is connected. | With two groups of equal size, a reduced scan could never run. |
| **Ask the sites again after any gap in reading the ledger.** | Chosen, where the charter has several coordinators. A lone coordinator has seen every entry itself. |

A rolled-back ledger is consistent in itself, and a backup command has no link to the sites. So the coordinator notes the
missing position in the ledger. The note is a lease and not an entry, because an entry would fork the chain and prevent
the restore that should follow.

## Accepting a loss

Positions carry a generation, and a position of an earlier generation is void. A counter would be simpler, but a second
rollback could undo the acceptance and reuse its number. The generation is therefore the time of the acceptance.

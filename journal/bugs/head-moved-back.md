# A ledger whose head was moved back by damage passed for a whole one

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** One bit flipped in the pointer to the last page of 45 published entries. `ledger repair` with an older backup exited 0 with 43 entries, and `check` and `backup` then passed. With the sites' copies lost, a complete scan was served as running, no loss was recorded,
and `doctor` advised deleting the only file that had those entries. A zeroed last page in PostgreSQL left 37 of 45. The same end was lost by a coordinator's start, a restore and a first backup. It happened in 6 of 518 random damages, and in 0.3.0 too.

**Cause.** Each tool worked out the end for itself, and each believed a head that could be read, even below the watermark or a backup's recorded end.

**Fix.** `published_end` in `crates/ledger/src/maintenance/end.rs` takes the furthest evidence that can be read, and every tool asks it. If the entry there is lost, only its number is known. Such a position goes into the restore's mark or `backup-head`, and holds a coordinator like any lost position,
until the ledger is that long or an approver accepts the loss. A coordinator does not lead with a database that ends before its watermark, and passes the mark on when it sets one aside.

The watermark has no hash, so it may be what is damaged. It gives way if the database's structure is sound, and either the sites' log ends exactly at the head or, in SQLite, the database has the sites' log, or the head is the backup's recorded end or differs from the watermark in one bit.
PostgreSQL's structure alone shows nothing, since the rows of a zeroed page vanish from its indices too.

An outside test of the first fix found these faults, which are mended. An accepted loss came back when a coordinator started on the damaged database, so the mark is not passed on if the sites have a later decision. A first backup kept a damaged watermark as its end for good. A restore copied nothing and left no mark if the head could not be read. A site that came back was not asked for a position without a hash. A flipped watermark beside an unpublished tail needed an approver in SQLite too. The first rule for an accepted loss went by the approver's clock alone, so a database that had itself recorded the acceptance forgot its end. The sites must now have a later term too. [Further faults](kill-forgets-lost-end.md) were mended later.

**Cost.** Any other watermark that damage has raised cannot be told from a lost end, and needs an approver or a restore into an empty place. In a PostgreSQL without data checksums, that is one in a standby's database or beside an unpublished tail.
If the watermark is lost too, an index of the entries shows the end, or in PostgreSQL the claims of the last batch. Entries of which no trace is left are remembered only by the sites and analysts.

**Test.** `tests/faults/test_lost_end.py`.

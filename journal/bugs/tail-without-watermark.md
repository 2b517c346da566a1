# An unreadable watermark beside an unpublished tail stops the coordinator

**Status.** Open.

**Found by.** An outside test of [the fix for a head that was moved back](head-moved-back.md). It is older than that fix.

**How it showed.** A coordinator was killed with 25 entries, of which 23 were published, and its watermark's page was zeroed. It set the database aside, and then served nothing for lack of entry 25, although every site had its whole copy.
A later test reached this without a kill, by cutting `ledger.sqlite-wal` short under load. The coordinator also told the sites of that false loss, which then outlasted its database.

**Cause.** Without a watermark, every entry counts as published. A coordinator demands those of a database that it has set aside, but fetches entries only from the sites. `ledger repair` does copy them.

**Fix.** None was tried. The coordinator would have to continue the sites' log from the old database, as a repair does.

**Test.** `test_an_unreadable_watermark_beside_a_tail_needs_no_operator` in `tests/known_issues/test_ledger.py`, which is expected to fail.

## Known issue: The ledger, rank 50

**A coordinator serves nothing if its database's table `watermark` becomes unreadable during a scan,** as when `ledger.sqlite-wal` is cut short. It asks for entries that only the database it has set aside has.

**Meanwhile.** Stop it, and run `cofit ledger repair`, which needs no backup for this.

**Shown by.** `test_an_unreadable_watermark_beside_a_tail_needs_no_operator`

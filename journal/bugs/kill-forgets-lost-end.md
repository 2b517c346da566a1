# A kill just after a damaged database is set aside forgets where it ended

**Status.** Open.

**Found by.** An outside test of [the fix for a head that was moved back](head-moved-back.md).

**How it showed.** The page with a confirmed cancel, entry 48, was zeroed, and every site was on a disk with 47 entries. The coordinator was killed as soon as it had set the database aside. After its restart the scan was queued again, no loss was recorded, and `ledger check` passed.
Killed a second later, it waited for an approver.

**Cause.** The mark that names the lost end is written into the new database in a second step. The old one still has its watermark, but its coverage is `Unknown`, which holds no coordinator.

**Fix.** None was tried. Reading the end from the old database at every election would also revive a damaged watermark that the sites had refuted, since that verdict is stored nowhere. Both back ends would have to create the new database with the mark in it.

By reading, the end is also forgotten if a loss was accepted earlier, and the damaged database has never led and cannot show its generation. Treating such a database as newer than the acceptance was tried, and asked for a second acceptance of the same loss.

**Test.** `test_a_kill_just_after_setting_a_database_aside_forgets_no_published_entry` in `tests/known_issues/test_ledger.py`, which is expected to fail.

## Known issue: Lost data, rank 20

**A coordinator that is killed just as it sets a damaged database aside can forget that database's last published entries,** if they cannot be read and every site is on an old disk that lacks them.

**Meanwhile.** Keep any database that `cofit doctor` says to keep. Analysts who saw those entries still notice.

**Shown by.** `test_a_kill_just_after_setting_a_database_aside_forgets_no_published_entry`

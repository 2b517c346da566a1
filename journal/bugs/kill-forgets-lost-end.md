# A kill just after a damaged database is set aside forgets where it ended

**Status.** Fixed.

**Found by.** An outside test of [the fix for a head that was moved back](head-moved-back.md).

**How it showed.** The page with a confirmed cancel, entry 48, was zeroed, and every site was on a disk with 47 entries. The coordinator was killed as soon as it had set the database aside. After its restart the scan was queued again, no loss was recorded, and `ledger check` passed.
Killed a second later, it waited for an approver.

**Cause.** The mark that names the lost end is written into the new database in a second step. The old one still has its watermark, but its coverage is `Unknown`, which holds no coordinator.

**Fix.** `Ledger::set_aside` takes the marks, and the new database is created with them. PostgreSQL inserts them in the transaction that renames the schema. A repair does the same.
Reading the end from the old database at every election was rejected, since it would revive a damaged watermark that the sites had refuted.

SQLite needs several renames, and a kill between them left no database, so an empty one was made. The finished replacement now goes first into the folder to which the old database will move. Whoever finds the database gone, and both files in one folder, finishes the renames.

Reading the code showed four more ways to forget an end, which are mended too.

- **After an accepted loss.** A database that had never led has no term, so it passed for older than the acceptance. Treating it as newer had been tried, and asked for a second acceptance of the same loss. It now counts as given up only if the sites' log has another entry in the place of one that it can show. If nothing shows either, an approver is asked.
- **A longer history.** An end without a hash was met by any log of that length, and no mark was made at all if the sites' log was longer. So a damaged database gave way to another history without a word, where a sound one stops at the fork. The newest published entry that can be read is now a mark too.
- **Earlier marks** were dropped if the database was set aside again, for a fork or for damage that left its structure sound. They are now passed on.
- **A read that failed once,** as on a lost connection, counted as "nothing to remember". It is now an error, and the step is tried again.

A second outside test showed three more ways on real processes, which are mended too. Each needs every site to be on an old disk, and each ended with a ledger that was served without a complete scan, and with no loss on record.

- **A readable tail had no mark.** If the sites had only the beginning of a damaged database, the rest was remembered only by reading that database after it had been set aside. One failed read counted as "too damaged to tell". The newest published entry is now a mark then too.
- **An unreadable watermark left no mark,** so a longer history passed for the database's own. Its last entry is now the mark. An unpublished tail that the sites have replaced therefore needs an approver if the watermark is lost too.
- **A mark was dropped once the sites' log was long enough,** if the replacement was itself set aside. It is now dropped only if the replacement has that entry.

That test also made one read of the damaged database fail, at each of the last 58 reads before it was set aside. The lost end was marked every time.

A second reader found two more ways by reading, and tests then showed both. They too need every site to be on an old disk.

- **A damaged table of leases was read as having no marks.** In PostgreSQL the rows of a zeroed page vanish without an error, so treating the failed read as a mark would not do. A trigger now copies each mark to the table `spare_marks`, and a mark in either counts.
- **After 256 unreadable entries no mark was left,** so a longer fork passed. The search now goes on in growing steps, and then bisects. Trying every entry was rejected, since a year's log could take most of an hour.

**What remains.** Two histories that part within the entries that cannot be read cannot be told apart, since those hashes are gone. A replacement that is lost whole, or whose first page is, takes its marks with it, as a lost disk would.

**Test.** `tests/faults/test_setting_aside.py` kills a coordinator at a pause point in both back ends, and after each of SQLite's five renames. `tests/faults/test_lost_end.py` has the accepted loss. The three later ways are in the first of those files, and the last two in `crates/ledger/tests/ledger/marks.rs`.

# A busy site confirms writes to files that were cut or overwritten under it

**Status.** Fixed.

**Found by.** An outside test under a recorded load.

**How it showed.** An old snapshot was copied over each running site's disk in turn, with scans in between. The sites went on confirming entries and rows that
their files could not give back. After a restart of all nodes and the loss of two disks in five, published entries were gone.

**Cause.** SQLite keeps its pages and the index of its write-ahead log in memory, and appends wherever it believes that log to end. The site compared only inodes.

**Fix.** Before each write, the files' sizes and the log's header must be as the last write left them. Otherwise the site reopens the files, as a restart would, and
reports what they have. [The periodic check](idle-site-loses-log.md) alone was not enough: a write after a cut leaves a hole, which the next checkpoint copies over sound pages.

**Cost.** Two `fstat` calls and a read of 32 bytes, before and after each write. A bit that flips inside the write-ahead log still shows only at the next check.
If the site is killed in those ten seconds, it returns as if from an old disk.

**Test.** `a_write_ahead_log_that_is_cut_under_the_store_costs_only_its_own_rows` and `rows_that_go_back_under_the_store_are_reported_as_lost` in
`crates/site/src/ledger_copy/tests.rs`, and `test_a_site_gets_back_what_its_write_ahead_logs_lose` in `tests/faults/test_site_copies.py`.

# Damage to one row or page of a site's copy can count as a lost disk

**Status.** Open.

**Found by.** An outside test of [the fix for idle sites](idle-site-loses-log.md). The case of a root page comes from reading the code.

**How it showed.** With one flipped bit in the state of each of three stopped sites, and the coordinator's disk lost, the ledger was refused as rolled back.
Every site still had every entry. A running site puts its state back from memory, and a coordinator refills a single stopped one.

**Cause.** One row has the log's head, the promise and their signatures, and an election heeds no unsigned head. A rebuild reads through SQLite, which
reaches no row of a table without its root page. Neither the entries nor the old file are deleted.

**Fix.** None has been tried. A second copy of the state, on another page, would cover the first case, but changes the stored format. The second needs a
reader of single leaf pages, such as SQLite's extension for recovery.

**Cost.** None yet.

**Test.** `test_sound_entries_outlast_a_damaged_head_at_every_site` in `tests/known_issues/test_ledger.py`.

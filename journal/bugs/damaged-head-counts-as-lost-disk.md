# Damage to one row or page of a site's copy could count as a lost disk

**Status.** Fixed.

**Found by.** An outside test of [the fix for idle sites](idle-site-loses-log.md). The case of a root page came from reading the code.

**How it showed.** With one flipped bit in the state of each of three stopped sites, and the coordinator's disk lost, the ledger was refused as rolled back.
Every site still had every entry.

**Cause.** One row had the log's head, the promise and their signatures, and an election heeds no unsigned head. A rebuild read through SQLite, which
reaches no row of a table without its root page.

**Fix.** The state is written to two tables in one transaction, and either mends the other. A rebuild now also makes each page in turn the table's root, in a transaction that
it rolls back, and keeps the rows that pass their checksums. SQLite's extension for recovery is not in the bundled library, and this needs no parser of our own.

**Cost.** One more page in each write of the log, with no further sync. A rebuild reads every page once more in each of its passes. An earlier release's file gets the second table when it is opened.

**Test.** `test_sound_entries_outlast_a_damaged_head_at_every_site` in `tests/faults/test_site_copies.py`. In `crates/site`, `a_bad_page_costs_only_its_own_rows` and
`each_copy_of_the_state_is_mended_from_the_other`.

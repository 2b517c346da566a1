# The check and repair of a site's copy missed three kinds of damage

**Status.** Fixed before any release had them.

**Found by.** An outside test of [the fix for idle sites](idle-site-loses-log.md), and seed 415 of the simulation's damaged copies.

**How it showed.** After one flipped cell pointer among a keeper's marks, a body that was damaged later was never sent again. A file that was cut short
failed every check for good. One flipped bit of a header gave a rebuilt file with no rows.

**Cause.** No check read the marks' table, so an update that forgot no mark went unnoticed. SQLite's short read counted as a passing failure of the disk.
The rebuild read through SQLite, which finds no table without the first page. With too low a count of pages there, the next checkpoint cut off the others.

**Fix.** Each check verifies the marks' table, each write compares that count with the file, and a short read is damage. If the first page is damaged, the rebuild also reads a copy of the file with the first
page of an empty database. Patching the file in place was rejected, since it may be the last copy.

**Cost.** That rebuild needs room for two more copies.

**Test.** `a_check_finds_damage_among_the_marks`, `a_database_that_is_cut_beside_its_write_ahead_log_is_rebuilt` and `damage_to_the_first_page_costs_no_row` in
`crates/site/src/ledger_copy/tests.rs`.

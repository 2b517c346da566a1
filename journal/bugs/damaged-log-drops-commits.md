# A damaged write-ahead log drops later commits, and a backup passes

**Status.** Fixed.

**Found by.** An outside test of the ledger.

**How it showed.** After a crash and one flipped bit in SQLite's log, the newest rows of running scans are
gone, and a backup succeeds without them.

**Cause.** SQLite ignores the log from the damaged frame on, and overwrites it with the next write. A backup
did not check the log.

**Fix.** Before the first write, the entries after the damaged frame are read from the log's pages and put
back, and a copy of the log is kept. A backup copies them too, and then fails. Damage to the log's last
transaction still looks like a write that the crash cut short; the sites notice if it was witnessed.

**Cost.** A start reads the log once more, and a backup checks its source's structures, which reads the whole
file. Not measured.

**Test.** `the_commits_that_a_damaged_log_hides_are_backed_up_and_recovered` in
`crates/ledger/tests/ledger/damage.rs`, and `crates/ledger/tests/ledger/random_damage.rs`.

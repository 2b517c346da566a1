# A passing read error was called damage to the ledger

**Status.** Fixed.

**Found by.** An outside test of the core.

**How it showed.** While reads of the embedded ledger failed with `EIO`, the coordinator said that it could not be trusted, and advised
`ledger accept-loss`. `scan wait` gave up. After one failed read, `ledger check` called every entry of a sound ledger damaged.

**Cause.** SQLite reports `EIO` from a read as a malformed database. A failed `stat` was also taken for a missing file, and a failed read of
the log for its end.

**Fix.** The thread's `errno` tells a failed read from damage. A coordinator then calls the ledger unavailable, and clients try again.
If a read has the same outcome for ten seconds, while the newest entry can be read, what it lacks counts as a bad sector, so that it still costs only its rows.
`ledger check` still fails, but first says that a read failed and that it should be run again. Only a missing file counts as missing.

**Cost.** A request that meets a bad sector waits ten seconds, and a write that meets one waits until the ledger is moved. The ledger depends on the `errno` crate, which was already in the lock file.

**Test.** In `tests/faults/test_passing_faults.py`: `test_a_wait_outlasts_errors_of_the_ledgers_disk`, `test_a_check_does_not_call_one_failed_read_damage`, `test_a_bad_sector_costs_only_the_rows_in_it`.

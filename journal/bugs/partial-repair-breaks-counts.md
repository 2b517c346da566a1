# A partial repair makes the mended scan worse

**Status.** Fixed.

**Found by.** An outside test of the ledger.

**How it showed.** If a repair cannot mend every entry, the scans that it mended fail to export, or on
PostgreSQL export no rows and succeed.

**Cause.** A replaced batch got a count of -1 or 0, and the repair returned before it set the counts if any
entry was still damaged.

**Fix.** A replaced batch comes with its count and its claims. While entries are damaged, counts are only
raised. A repair of the embedded ledger commits only if SQLite then finds its structures sound.

**Cost.** That check reads the whole file under the writers' lock. Not measured.

**Test.**
`tests/faults/test_ledger_damage.py::TestCopying::test_a_partial_repair_mends_the_scan_that_the_backup_has`,
and `crates/ledger/tests/ledger/random_damage.rs`.

# A partial repair makes the mended scan worse

**Status.** Open.

**Found by.** An outside test of the ledger.

**How it showed.** If a repair cannot mend every entry, the scans that it mended fail to export, or on
PostgreSQL export no rows and succeed.

**Cause.** The repair returns before it sets the counts of the batches that it replaced. This comes from
reading the code.

**Fix.** None yet. Proposed: write the count in the same transaction.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_ledger_damage.py::test_a_partial_repair_mends_the_scan_that_the_backup_has`, which is
expected to fail.

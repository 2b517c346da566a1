# An export with fewer rows replaced the last copy of the others

**Status.** Fixed.

**Found by.** An outside test of the clients.

**How it showed.** After one batch was damaged in the ledger, exporting the scan again to the same file replaced its 3,000 rows by
the sound ones. By reading, the same could happen after an accepted loss, with exit code 0.

**Cause.** The export was written before anything asked whether it lacked rows.

**Fix.** If a file is already there, and the ledger lacks rows or that file says that it has more rows of the same scan, the
export goes to an unused name beside it, and the command fails.

**Cost.** An export over an earlier one first reads that one's sidecar.

**Test.** `test_an_export_that_lacks_rows_leaves_the_earlier_export` in `tests/faults/test_ledger_recovery.py`, and
`an_export_with_more_rows_of_the_scan_is_not_replaced` in `crates/report`.

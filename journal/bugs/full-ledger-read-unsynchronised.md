# A coordinator on a full disk could show the sites a commit that was not durable

**Status.** Fixed.

**Found by.** Following a lead of an outside test of the fixes for failing and full disks.

**How it showed.** A coordinator that started on a full embedded ledger never synchronised its log. The consequence was worked out, and not reproduced.
A power cut could lose an entry that the sites had witnessed, and the ledger would then count as rolled back. No row of that entry could have been served.

**Cause.** When SQLite rebuilds the index of its log, it takes up a commit whose writer was killed before it could synchronise. The next write makes
that commit durable, but a full ledger is read without one.

**Fix.** Such a read synchronises the log before it returns the newest position.

**Cost.** One `fsync` for each such read, on a full disk only.

**Test.** `tests/faults/test_full_ledger.py::test_a_ledger_that_is_only_read_is_synchronised`.

# A bad sector stopped commands for as long as the ledger grew

**Status.** Fixed.

**Found by.** An outside test of the fixes for failing and full disks.

**How it showed.** With one bad sector in an old batch, `scan list`, `verify` and that scan's export failed while other scans published.
With one under old events, a second coordinator could not start. No release had this.

**Cause.** [A failed read counts as a bad sector](failed-read-called-damage.md) once the same request has had the same answer for ten seconds.
But requests name the newest entry that they want, and their answers gain the new entries.

**Fix.** Reads are compared without that bound, and lists of entries by those that could not be read.

**Cost.** None.

**Test.** `tests/faults/test_passing_faults.py::test_a_bad_sector_does_not_stop_the_list_while_the_ledger_grows`, and
`a_read_of_a_growing_ledger_is_the_same_while_it_lacks_the_same_entries` in `crates/ledger`.

# A coordinator did not notice a zeroed page of a PostgreSQL ledger

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** Even with data checksums, a complete scan was `running` and exported 6,656 of 16,000 rows with no notice, and
other scans vanished from the list.

**Cause.** PostgreSQL takes a page of zeros for a new one. The coordinator read the events of a range, and never checked that the
range has all its rows.

**Fix.** A read of events counts the rows of its range, and gives each missing one as a damaged entry. While an event is skipped,
every export compares the scan's claims with its batches.

**Cost.** A coordinator that starts reads the whole table of entries once, without the large bodies.

**Test.** `tests/faults/test_ledger_damage.py::test_rows_that_postgres_leaves_out_are_noticed`.

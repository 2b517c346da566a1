# A complete scan exported short from the restored copy of a damaged ledger

**Status.** Fixed.

**Found by.** An outside test of this release's fixes.

**How it showed.** A lost PostgreSQL page had a scan's last batches and its end. On the restored copy the scan was `running`, and
its export succeeded with 9,216 of 16,000 rows and two notices.

**Cause.** The copy has neither names nor claims for the lost entries, so nothing tied them to the scan.

**Fix.** While an entry is skipped, the export of any scan that lacks rows writes what there is, and fails.

**Cost.** That includes unfinished scans that have lost nothing.

**Test.**
`tests/faults/test_ledger_damage.py::TestReading::test_a_scan_whose_last_entries_are_lost_without_a_trace_does_not_export`.

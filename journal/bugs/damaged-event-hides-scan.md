# A damaged event hides a finished scan

**Status.** Fixed.

**Found by.** An outside test of the ledger.

**How it showed.** `scan list` succeeds without the scan, and its export says that there is no such scan.

**Cause.** The coordinator skipped a damaged event, and did not tell clients.

**Fix.** One flipped bit in an event of up to 8 KiB is found by trying each bit against the hash, and the
event is then read. If an event is lost, `scan list` and a request for an unknown scan fail and name the
entry, every status and export has a notice, and a plan on all of a scan's sites is found by its key.

**Cost.** While an event is lost, there is no list of scans, and a scan needs its whole id.

**Test.**
`tests/faults/test_ledger_damage.py::TestReading::test_a_flipped_bit_in_an_event_does_not_hide_its_scan` and
`test_a_lost_event_is_named_by_the_answers_that_it_may_change`.

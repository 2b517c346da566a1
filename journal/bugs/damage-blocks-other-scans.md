# A damaged scan fails `verify` and downloads of other scans

**Status.** Fixed.

**Found by.** An outside test of the ledger.

**How it showed.** `verify` rejects a sound scan's file that has no sidecar, and its web download waits.

**Cause.** `verify` stopped at the first scan that it could not read, and a download held the only permit
while it waited for rows that would not come.

**Fix.** `verify` tries the other scans, and names the unreadable one if none matches. A download fails as
soon as its rows turn out to be missing.

**Cost.** None.

**Test.** `tests/faults/test_ledger_damage.py::TestReading::test_a_damaged_scan_does_not_hold_up_another`.

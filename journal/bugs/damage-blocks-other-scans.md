# A damaged scan fails `verify` and downloads of other scans

**Status.** Open.

**Found by.** An outside test of the ledger.

**How it showed.** `verify` rejects a sound scan's file that has no sidecar, and its web download waits.

**Cause.** `verify` stops at the first scan that it cannot read, and a download takes the only permit before
it has its rows. This comes from reading the code.

**Fix.** None yet. Proposed: skip unreadable scans, and take the permit later.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_ledger_damage.py::test_a_damaged_scan_does_not_fail_the_export_of_another`,
which is expected to fail.

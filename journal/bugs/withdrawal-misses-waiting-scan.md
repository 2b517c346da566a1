# A withdrawal does not end a scan that waits for another site

**Status.** Open.

**Found by.** An outside test of scans under load and faults.

**How it showed.** No row is computed with the person, but their values stay in the scan's columns until it runs
again, or for up to 30 days.

**Cause.** The withdrawal list is compared with a scan only within its jobs. This comes from reading the code.

**Fix.** None yet. Proposed: when the list grows, delete the columns that have the person, and tell the
coordinators.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_cancelling.py::test_a_withdrawal_ends_a_scan_that_waits_for_another_site`,
which is expected to fail.

# A damaged event hides a finished scan

**Status.** Open.

**Found by.** An outside test of the ledger.

**How it showed.** `scan list` succeeds without the scan, and its export says that there is no such scan.

**Cause.** The coordinator skips a damaged event, and does not tell clients. This comes from reading the code.

**Fix.** None yet. Proposed: report the damage in every answer that it may affect.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_ledger_damage.py::test_a_damaged_submission_does_not_hide_its_scan`, which
is expected to fail.

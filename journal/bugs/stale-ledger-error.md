# A coordinator that runs no scan goes on reporting a past fault of the ledger

**Status.** Open.

**Found by.** An outside test of scans under load and faults.

**How it showed.** Its status of every unfinished scan names that fault, and not the site that the scan waits
for.

**Cause.** A failed request for a lease records the error, and only an append clears it. This comes from reading
the code.

**Fix.** None yet. Proposed: clear it at every successful write.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_site_faults.py::test_a_status_does_not_name_a_fault_of_the_ledger_that_has_passed`,
which is expected to fail.

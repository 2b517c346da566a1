# A coordinator that runs no scan goes on reporting a past fault of the ledger

**Status.** Fixed.

**Found by.** An outside test of scans under load and faults.

**How it showed.** Its status of every unfinished scan names that fault, and not the site that the scan waits for.

**Cause.** A failed request for a lease records the error, and only an append clears it.

**Fix.** Taking or renewing a lease clears an error that has not recurred for 3 s.

**Cost.** None.

**Test.** `tests/faults/test_true_causes.py::test_a_status_does_not_name_a_fault_of_the_ledger_that_has_passed`.

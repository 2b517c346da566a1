# A cancel that was recorded was reported as rejected

**Status.** Fixed.

**Found by.** An outside test of this release's fixes.

**How it showed.** On a nearly full disk, `scan cancel` failed with "work will continue", and the scan ended
`cancelled`.

**Cause.** The cancel fitted, a later write did not, and that error was passed on as it was.

**Fix.** An error after the request has been written says that it is in the ledger. The command still fails, since the
sites have not witnessed it.

**Cost.** None.

**Test.** `tests/faults/test_ledger.py::test_a_cancel_that_fills_the_disk_is_not_called_a_failure`.

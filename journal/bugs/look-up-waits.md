# A look-up waits for its analyst's long scans

**Status.** Open.

**Found by.** An outside test of faults and upkeep.

**How it showed.** It happens from 32 long scans on.

**Cause.** Look-ups need one of the same 32 slots. This comes from reading the code.

**Fix.** None yet. Proposed: give them slots of their own.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_stuck_scans.py::test_a_look_up_does_not_wait_for_32_long_scans`, which is
expected to fail.

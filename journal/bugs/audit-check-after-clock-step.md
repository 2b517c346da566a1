# `audit check` rejects a true log after the clock was set back

**Status.** Open.

**Found by.** An outside test of scans under load and faults.

**How it showed.** It happens if the step crosses midnight (UTC). Each restart adds a break until the false date
has passed.

**Cause.** Files are named by the clock, and are checked and continued in the order of their names. This comes
from reading the code.

**Fix.** None yet. Proposed: never open a file with an earlier name than the newest one.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_verifying.py::test_an_audit_log_is_whole_although_the_clock_was_set_back`,
which is expected to fail.

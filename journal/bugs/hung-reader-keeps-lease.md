# A coordinator whose ledger reads hang keeps its scans for two minutes

**Status.** Open.

**Found by.** An outside test of scans under load and faults.

**How it showed.** With the reading helper of the embedded ledger paused, a scan took 129 s beside a sound
coordinator.

**Cause.** The lease is renewed through the writing helper, whether or not the coordinator can read. This comes
from reading the code.

**Fix.** None yet. Proposed: renew only after a successful read, and end a helper whose call has timed out.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_site_faults.py::test_a_coordinator_whose_reads_hang_gives_up_its_scan`, which
is expected to fail.

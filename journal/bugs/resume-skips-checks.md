# A cancelled and resumed scan skips the genome-wide checks

**Status.** Open.

**Found by.** An outside test of the operator's tools and the clients.

**How it showed.** A site on the wrong strand gets no notice, and the reason given is false.

**Cause.** A cancel makes the gateways forget what they have seen. This comes from reading the code.

**Fix.** None yet. Proposed: keep it while the scan can be resumed.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_stuck_scans.py::test_a_cancelled_and_resumed_scan_still_checks_the_sites`,
which is expected to fail.

# A cancelled and resumed scan skips the genome-wide checks

**Status.** Fixed.

**Found by.** An outside test of the operator's tools and the clients.

**How it showed.** A site on the wrong strand gets no notice, and the reason given is false.

**Cause.** A cancel made the gateways forget the rows that they had seen.

**Fix.** A gateway keeps them for a cancelled scan, as it does for an incomplete one. Beyond 128 scans it
forgets the one that has gone longest without a row, and the notice names that cause too.

**Cost.** A cancelled scan keeps one bit for each variant in every gateway, within the same limit as before.

**Test.** `tests/faults/test_blocking.py::test_a_cancelled_and_resumed_scan_still_checks_the_sites`.

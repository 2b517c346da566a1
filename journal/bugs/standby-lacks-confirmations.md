# Confirmations did not reach a standby gateway, and spent consents stayed there

**Status.** Fixed.

**Found by.** Two outside tests, of operating and of recorded requests. The spent consents were found by reading.

**How it showed.** After a takeover, a scan of a confirmed column failed for good, and the site waited again for `withdrawals confirm-list`. Neither command could be given to the idle standby. A consent that was given to both gateways stayed at one after the other had used it.

**Cause.** Each decision was a file on one machine.

**Fix.** The files that are declared decisions [travel through the ledger](../standby-decisions.md), and so does their removal. A job is signed only once the ledger has them.

**Cost.** At a site with two gateways, each decision is a ledger entry of at least 2 kB, for which the next job waits. If such a site loses its key, it has to confirm its withdrawal list even if nobody has withdrawn.

**Test.** `tests/faults/test_standby_decisions.py::test_a_takeover_keeps_what_the_primary_and_its_operator_decided`, the other test of that file, and the unit tests in `crates/site/src/gateway/decisions.rs`.

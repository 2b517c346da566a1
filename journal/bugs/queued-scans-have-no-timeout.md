# Scans beyond the running slots wait several timeouts

**Status.** Fixed.

**Found by.** An outside test of scans under load and faults.

**How it showed.** With a dead site and 70 traits, 32 scans ended after one timeout, 32 after two and 6 after
three.

**Cause.** Lost time was counted only by a scan's driver, which only a scan with a slot has.

**Fix.** A queued scan is charged the lost time that the running scans have recorded for each of its sites, up
to the time that it has been queued. Its driver starts from that, as one that takes over does. A decline is
not passed on, and the charge goes when the running scans advance.

**Cost.** Each further 32 scans still wait for what was not recorded yet, at most a tenth of the timeout, and
then 3 s for a site that is away or up to five minutes for one that is silent. A scan with a shorter
timeout than those ahead of it needed [a further fix](short-timeout-waits-for-slot.md). A coordinator that restarts forgets how long
scans have been queued.

**Test.** `tests/faults/test_blocking.py::test_a_look_up_and_a_timeout_do_not_wait_for_a_slot`, and the test
in `crates/coordinator/src/queued_scans.rs`.

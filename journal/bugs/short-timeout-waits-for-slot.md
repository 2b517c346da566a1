# A short timeout does not end a scan that has no slot

**Status.** Fixed.

**Found by.** An outside test of scans under load and faults.

**How it showed.** A site was down, and 32 scans waited for it with the default timeout of six hours. A further scan with
`--site-timeout 5s` was still queued after 45 s. Behind 31 scans it ended after 5 s.

**Cause.** A queued scan [is charged its lost time](queued-scans-have-no-timeout.md), but only a driver ends a scan, and only a
scan with a slot has one.

**Fix.** A queued scan whose charge has reached its timeout gets a driver without a slot, which ends or reduces it.

**Cost.** Up to four more scans run at once. The charge is what the running scans have recorded, so it can be up to half too low.

**Test.** `tests/faults/test_blocking.py::test_a_look_up_and_a_timeout_do_not_wait_for_a_slot`.

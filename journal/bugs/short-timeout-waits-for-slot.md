# A short timeout does not end a scan that has no slot

**Status.** Open.

**Found by.** An outside test of scans under load and faults.

**How it showed.** A site was down, and 32 scans waited for it with the default timeout of six hours. A further scan with
`--site-timeout 5s` was still queued after 45 s. Behind 31 scans it ended after 5 s.

**Cause.** A queued scan [is charged its lost time](queued-scans-have-no-timeout.md), but only a driver ends a scan, and only a
scan with a slot has one.

**Fix.** None has been tried. A scan whose charge has reached its timeout could be given a driver beyond the slots.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_stuck_scans.py::test_a_short_timeout_ends_a_scan_behind_others_with_a_long_one`, which is
expected to fail.

# A site went on declining a scan after its clock was set right

**Status.** Fixed.

**Found by.** An outside test of this release's fixes.

**How it showed.** Under the policy `none`, the scan stayed queued until the gateway restarted.

**Cause.** The deadline was judged once for each connection.

**Fix.** Each job judges it again.

**Cost.** None.

**Test.** `tests/faults/test_true_causes.py::test_a_scan_waits_for_a_site_whose_clock_is_wrong`.

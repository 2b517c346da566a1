# A site's full disk is named for only a few seconds

**Status.** Fixed.

**Found by.** An outside test of scans under load and faults.

**How it showed.** After that the status says that the gateway keeps reconnecting, and `doctor` that it is not connected.

**Cause.** On each new link the gateway cannot audit its first message, and sends the disk's error instead. The coordinator drops
such a link without noting the error.

**Fix.** The coordinator notes a disk error that is a link's first message.

**Cost.** None.

**Test.** `tests/faults/test_true_causes.py::test_a_sites_full_disk_is_still_named_when_the_scan_gives_up`.

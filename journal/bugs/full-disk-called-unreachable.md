# A site's full disk is named for only a few seconds

**Status.** Open.

**Found by.** An outside test of scans under load and faults.

**How it showed.** After that the status says that the gateway keeps reconnecting, and `doctor` that it is not
connected.

**Cause.** On each new link the gateway cannot audit its first message, and sends the disk's error instead. The
coordinator drops such a link without noting the error. This comes from reading the code.

**Fix.** None yet. Proposed: note an error that arrives first.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_site_faults.py::test_a_sites_full_disk_is_still_named_when_the_scan_gives_up`, which is
expected to fail.

# A charter's only coordinator denied its replacement's scans

**Status.** Fixed.

**Found by.** An outside test of [the confirmed reads](former-primary-denies-scans.md).

**How it showed.** The sites moved to a new machine with the same key, and the old one went on running. An analyst who reached the old one was told that a published scan did not exist.

**Cause.** A charter's only coordinator asked nobody before it answered.

**Fix.** It asks the sites before it gives a list, or says that a scan or a freeze does not exist, or that a scan has ended without all its rows. A complete scan never changes, and an unfinished one's status says which sites are away, so those are still served without the sites.
Asking before every answer was rejected, since nobody could then see why a scan waits, or read a result, during an outage.

A submission prints no id until it is published, so `scan list` still shows the known scans while the sites are away, but fails. A name is looked up among those scans first. The web page's own list shows them beside the sites' health.

**Cost.** Those requests take a round trip to the sites, add a line to each audit log, and fail while most sites are away. The old machine could still [show a finished scan as waiting](replaced-coordinator-shows-old-state.md), and [missed later revocations](replaced-coordinator-serves-revoked-analyst.md).

**Test.** `tests/faults/test_replaced_coordinator.py`.

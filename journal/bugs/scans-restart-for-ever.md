# A small `peer_memory_mb` or a saturated link restarts scans for ever

**Status.** Open.

**Found by.** A review of the documents against the promises.

**How it showed.** Scans go through epoch after epoch, and publish nothing.

**Cause.** The same work is tried again after a link is dropped or a write times out. This comes from reading
the code.

**Fix.** None yet. Proposed: send less after such a failure.

**Cost.** None so far, since nothing has changed.

**Test.** None. It depends on the machine's speed, and has no test yet.

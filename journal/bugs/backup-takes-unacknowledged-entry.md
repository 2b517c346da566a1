# A backup during a partition can take an entry that was never acknowledged

**Status.** Open.

**Found by.** An outside test of the operator's tools.

**How it showed.** Every later backup into that folder fails.

**Cause.** A backup copies up to the newest entry of the furthest member. This comes from reading the code.

**Fix.** None yet. Proposed: copy from a replica only up to the watermark.

**Cost.** None so far, since nothing has changed.

**Test.** None. It needs a partition between the ledger's members, and has no test yet.

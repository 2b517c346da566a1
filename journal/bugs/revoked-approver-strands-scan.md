# Revoking an approver strands the scans that they approved

**Status.** Open.

**Found by.** An outside test of faults and upkeep.

**How it showed.** Such a scan ends `incomplete` instead of being held.

**Cause.** The coordinator still sends the void approval. This comes from reading the code.

**Fix.** None yet. Proposed: drop it.

**Cost.** None so far, since nothing has changed.

**Test.** None. It has no test yet.

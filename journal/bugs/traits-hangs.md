# `cofit traits` hangs on one site's hung file system

**Status.** Open.

**Found by.** An outside test of faults and upkeep.

**How it showed.** Sixteen interrupted commands then stop the scans of sound sites.

**Cause.** The request has no time limit, and outlives its client. This comes from reading the code.

**Fix.** None yet. Proposed: limit it, and cancel it with its link.

**Cost.** None so far, since nothing has changed.

**Test.** None. It needs a file system that hangs, and has no test yet.

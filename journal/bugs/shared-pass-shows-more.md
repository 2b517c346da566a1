# The shared pass shows a site more than the pooled sum

**Status.** Open.

**Found by.** A review of the documents against the promises.

**How it showed.** One batch in two scan groups, as after a retry, gives totals whose difference one site may
dominate. A site at a cap sends a known constant. This was found by reading. Three cases in which the difference
was one site's alone [are fixed](leader-singles-out-site.md). It can still be so where two leaders' own totals
differ at one site alone, as for a variant that only one of the sites at which they differ carries.

**Cause.** A scan's totals depend on the other scans of its group, and on caps. This comes from reading the
code.

**Fix.** None yet. Proposed: make each scan's totals independent of its group, at a cost in speed.

**Cost.** None so far, since nothing has changed.

**Test.** None. Only a gateway sees these totals, so a test needs a gateway that is changed to record them.

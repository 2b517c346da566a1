# A coordinator could leave a lead untested for heterogeneity

**Status.** Fixed.

**Found by.** [A review of the optional analyses](../review-of-optional-analyses.md#leaks).

**How it showed.** The sites tested a weaker variant of a locus, or none. The true lead then had `NA`, as if sites had abstained.

**Cause.** A site checks that each offered variant is significant. It has neither all rows nor the variants' positions.

**Fix.** A reader has both, so it finds the leads again, and rejects the scan if others were tested. `cofit verify` does the same. A coordinator can thus spoil a scan, as it always could, but not unnoticed.
The sites still test one significant variant of its choice in each locus, once.

**Cost.** One pass over the rows of such a scan when it is read.

**Test.** `a_coordinator_cannot_replace_or_omit_a_lead` in `testing/attacks`.

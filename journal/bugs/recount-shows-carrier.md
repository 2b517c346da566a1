# A reduced scan can show whether one site has a carrier

**Status.** Open.

**Found by.** The fix for [variants that an outage withheld](outage-withholds-variants.md), whose page has the
argument.

**How it showed.** It takes a shared covariate that varies at only one site of the absent group. The sites can
then subtract two counts. This was found by reading.

**Cause.** The carrier filter also counts the sites that have a carrier among those where a shared covariate
varies. A variant that fails it in a rerun is counted again on all sites.

**Fix.** None yet. Proposed: a rule on each group's number of such sites.

**Cost.** None so far, since nothing has changed.

**Test.** None. Only a site's own process sees the counts, so a test needs a changed gateway or the simulation.

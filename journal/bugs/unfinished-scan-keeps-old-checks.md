# A scan that is unfinished at the upgrade is not checked again

**Status.** Open.

**Found by.** An outside test of the rules for one site's sums.

**How it showed.** Release 0.2.0 began a scan of a trait that varies at one site only. The new program published its other 19,488 rows, although it holds
the same request. A stratum's scan withheld 4,093 of 20,000 variants, against 3,795 by the old rules and 4,098 by the new, with no notice. No estimate is wrong.

**Cause.** The share check and the test of combinations belong to admission and planning, which such a scan has passed. The counts of each group's
carrying sites belong to the batches, and apply from the upgrade on.

**Fix.** None yet. Keeping the old rules for its batches would publish rows that we know to expose a site. Ending all such scans would undo the promise
that linear scans outlast an upgrade. The right fix is a job that checks a planned scan again and can hold it after it has published rows.
Until then, [the guide](../../docs/upgrading.md#unfinished-scans-of-020) says to cancel them.

**Cost.** None so far, since nothing has changed.

**Test.** None. It needs such a scan in the stored consortium of 0.2.0, which has none.

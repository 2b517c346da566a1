# Scans with a site that left under 0.1.0 do not export at first

**Status.** A [stated limit](../../docs/limits.md).

**Found by.** A review of this release's fixes.

**How it showed.** The same holds for a scan of a single site, or one that was reduced to a former privacy group.

**Cause.** 0.1.0 kept no former charter, so nothing has those sites' keys or groups.

**Fix.** None is possible without the former charter. If readers took the remaining sites' signatures for all, two sites could sign rows in the name of any others.
The error now names this cause and the step of the upgrade, and not only an altered record.

**Cost.** None.

**Test.** `test_scans_go_on_and_earlier_ones_export` checks the error and the remedy, in place of an expected failure that required the export.

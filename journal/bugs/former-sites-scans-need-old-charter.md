# Scans with a site that left under 0.1.0 do not export at first

**Status.** Open.

**Found by.** A review of this release's fixes.

**How it showed.** The same holds for a scan of a single site, or one that was reduced to a former privacy group.

**Cause.** 0.1.0 kept no former charter, so nothing has those sites' keys or groups.

**Fix.** None is known without the former charter.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_charter_branches.py::test_a_scan_exports_after_its_sites_left_under_the_first_release`, which is expected
to fail.

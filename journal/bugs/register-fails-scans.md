# A newly registered covariate fails scans

**Status.** Open.

**Found by.** An outside test of faults and upkeep.

**How it showed.** While one site has not accepted the amendment, scans with that covariate fail for good.

**Cause.** Each site uses its own list, and a mismatch is final. This comes from reading the code.

**Fix.** None yet. Proposed: wait for the site.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_stuck_scans.py::test_a_scan_waits_for_a_site_that_has_yet_to_accept_a_registered_covariate`,
which is expected to fail.

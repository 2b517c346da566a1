# Participants' values stay on a site's disk

**Status.** Open.

**Found by.** An outside test of privacy.

**How it showed.** The columns of a scan stay for 30 days if the site was away when it ended, or if a
revocation cancelled it.

**Cause.** The end of a scan is announced once, and not at all for a revocation. This comes from reading the
code.

**Fix.** None yet. Proposed: tell each site that connects which scans are open.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_cancelling.py::test_a_site_that_was_away_at_a_cancel_deletes_the_scans_columns`,
`tests/known_issues/test_cancelling.py::test_the_sites_delete_the_columns_of_a_revoked_analysts_scan`, which
are expected to fail.

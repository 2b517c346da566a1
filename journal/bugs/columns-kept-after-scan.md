# Participants' values stay on a site's disk

**Status.** Fixed.

**Found by.** An outside test of privacy.

**How it showed.** The columns of a scan stay for 30 days if the site was away when it ended, or if a
revocation cancelled it.

**Cause.** The end of a scan is announced once, and not at all for a revocation.

**Fix.** On each link, the coordinator tells the site of every one of its scans that the ledger shows as
complete, failed, refused, cancelled or closed by a loss: all of them when the site connects, and later each as
it ends. It lists the ended scans and not the open ones, so a coordinator whose view is behind never has a newer
scan's columns deleted. An incomplete scan can be resumed, and keeps its columns for up to 30 days as before.

**Cost.** A new message, with 13 bytes for each ended scan whenever a site connects. The time was not measured.

**Test.**
`tests/disclosure/test_kept_records.py::test_a_site_that_was_away_at_a_cancel_deletes_the_scans_columns` and
`tests/disclosure/test_kept_records.py::test_the_sites_delete_the_columns_of_a_revoked_analysts_scan`.

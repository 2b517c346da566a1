# The first rebuild takes the present files for those of 0.1.0

**Status.** Fixed.

**Found by.** A review of this release's fixes.

**How it showed.** If a site has edited or dropped a column since, later scans are compared with other values than were published.

**Cause.** The history of 0.1.0 cannot be compared with today's, so the columns are computed again.

**Fix.** Each plan of 0.1.0 has every site's keyed digest of its columns, which the site now computes again. If it differs, the scan's values count as lost there, and the rebuild reports that the site's changes were not accepted.
A second rebuild accepts them with the site's consent, like any correction.

**Cost.** A withdrawal or a new key since the scan also changes the digest, and so takes a second rebuild.

**Test.** `test_the_first_rebuild_notices_a_value_that_was_edited_since_the_first_release` and `test_the_first_rebuild_finds_unedited_files_unchanged` in `tests/upgrade/test_edited_charters.py`.

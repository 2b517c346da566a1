# The first rebuild takes the present files for those of 0.1.0

**Status.** Open.

**Found by.** A review of this release's fixes.

**How it showed.** If a site has edited or dropped a column since, later scans are compared with other values than were published.

**Cause.** The history of 0.1.0 cannot be compared with today's, so the columns are computed again.

**Fix.** None yet.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_charter_branches.py::test_the_first_rebuild_notices_a_value_that_was_edited_since_the_first_release`,
which is expected to fail.

# After a site leaves, scans of its group are held for good

**Status.** Fixed.

**Found by.** An outside test of the fixes that protect one person's data.

**How it showed.** One scan had run on a privacy group alone before one of its sites left. Its repeat was approved, yet
every later scan of that group's people was held again, and every reduced rerun on the group was refused.

**Cause.** [The fix for former sites](former-site-exposed.md) excused their objection only in a job of all sites, and
these jobs have one group.

**Fix.** In any job, a repeat of an admitted column is excused from the objections of former sites. Those of absent
members stand.

**Cost.** None.

**Test.** `one_approval_releases_the_group_of_a_site_that_has_left` in `crates/disclosure/tests/checks/changes.rs`.

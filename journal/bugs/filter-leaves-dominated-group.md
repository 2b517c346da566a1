# A filter could leave out a group that one site dominates

**Status.** Fixed.

**Found by.** An outside test of the rules for one site's sums.

**How it showed.** One site had 300 of its group's 312 people with a trait. A scan without that group was held with `--sites`, but ran with a filter that chose the
same people. Its difference from the scan of everybody had a correlation of 0.99 with that site's own score.

**Cause.** [A dominated group](one-site-has-the-people.md) counted as one site only if it was absent from the check. With a filter its sites were present,
and each said that the scans differ.

**Fix.** Where just one of two columns is zero throughout a group, the group counts for no more sites than the other column has there. This holds in
either order of the two scans, and also for a second trait that the group lacks. A filter that keeps a few people of the group is
[still not caught](dominated-group-unnoticed.md).

**Cost.** An admission takes one more round if it has such a pair. The time was not measured.

**Test.** `a_filter_does_not_leave_out_a_group_that_one_site_dominates` in `crates/disclosure/tests/checks/sharing.rs`.

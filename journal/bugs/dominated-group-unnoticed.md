# A group that one site dominates can go unnoticed

**Status.** Fixed.

**Found by.** A review of the fixes for [a filter](filter-leaves-dominated-group.md) and for [a repeat](repeat-keeps-old-group-counts.md).

**How it showed.** A trait was last scanned on all sites by release 0.2.0, or in other groups. A scan without a group in which one site has over 90% of it
then passes, and the difference is nearly that site's own sum. By reading, so does a filter that keeps a few of the group's people.

**Cause.** Only an admission notes which groups are dominated, and it weighs columns, not their differences. A scan without a group cannot ask that
group's sites.

**Fix.** If no group of an entry's time lies wholly outside the job, its weight there is unknown. A scan that equals it at the job's sites is then held, until the column has been admitted in today's groups.

Nothing in a record of 0.2.0 says that its groups were not weighed, so that is presumed of the traits of every earlier release. A filter that keeps a few people is held because [the difference of two versions](few-people-in-other-differences.md) is weighed.

**Cost.** After a group is divided, and once after the upgrade, an earlier trait must be admitted on all sites before it can be on some.

**Test.** `a_dominated_group_is_noticed_without_a_repeat_of_the_earlier_scan` and `a_group_can_be_left_out_once_the_trait_has_been_weighed_in_it` in `crates/disclosure`, with `a_filter_that_keeps_a_few_people_of_a_dominated_group_is_held_too`.
The upgrade has `test_an_earlier_releases_trait_is_weighed_before_a_group_is_left_out`.

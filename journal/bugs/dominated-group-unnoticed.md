# A group that one site dominates can go unnoticed

**Status.** Open.

**Found by.** A review of the fixes for [a filter](filter-leaves-dominated-group.md) and for [a repeat](repeat-keeps-old-group-counts.md).

**How it showed.** A trait was last scanned on all sites by release 0.2.0, or in other groups. A scan without a group in which one site has over 90% of it
then passes, and the difference is nearly that site's own sum. By reading, so does a filter that keeps a few of the group's people.

**Cause.** Only an admission notes which groups are dominated, and it weighs columns, not their differences. A scan without a group cannot ask that
group's sites.

**Fix.** If no group of an entry's time lies wholly outside the job, its weight there is unknown. A scan that equals it at the job's sites is then held, until the column has been admitted in today's groups.

Entries of 0.2.0 remain, since nothing in a record says that its groups were not weighed. Presuming that of every old entry would refuse the reruns of all earlier traits.

**Cost.** After a group is divided, an earlier trait must be scanned on all sites before it can be on some.

**Test.** `a_dominated_group_is_noticed_without_a_repeat_of_the_earlier_scan` and `a_group_can_be_left_out_once_the_trait_has_been_weighed_in_it` in `crates/disclosure`.

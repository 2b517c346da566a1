# A group that one site dominates can go unnoticed

**Status.** Open.

**Found by.** A review of the fixes for [a filter](filter-leaves-dominated-group.md) and for [a repeat](repeat-keeps-old-group-counts.md).

**How it showed.** A trait was last scanned on all sites by release 0.2.0, or in other groups. A scan without a group in which one site has over 90% of it
then passes, and the difference is nearly that site's own sum. By reading, so does a filter that keeps a few of the group's people.

**Cause.** Only an admission notes which groups are dominated, and it weighs columns, not their differences. A scan without a group cannot ask that
group's sites.

**Fix.** A rebuild could count again, but its record has no place for new counts of old entries, so that needs a new format. Presuming that every old
entry is dominated would refuse the reruns of all earlier traits. Weighing a difference needs the earlier trait's values, which `standard` does not keep.

**Cost.** None so far, since nothing has changed.

**Test.** `a_dominated_group_is_noticed_without_a_repeat_of_the_earlier_scan` in `crates/disclosure/tests/checks/sharing.rs`, which is expected to fail.

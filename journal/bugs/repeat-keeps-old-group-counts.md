# A repeat of an earlier release's scan did not note its dominated group

**Status.** Fixed.

**Found by.** An outside test of the rules for one site's sums.

**How it showed.** Release 0.2.0 had scanned a trait. After the upgrade it was scanned again, and then without a group that one site dominates. Neither was held.

**Cause.** The repeat was a duplicate, and got no entry in the history. The old entry counts every site at which the column is not zero. A rebuild entered
the scans of 0.1.0 with such counts too.

**Fix.** A repeat gets an entry unless the earlier one has the same groups and counts, and a rebuild counts as an admission does. A trait that is not
scanned again [keeps its old counts](dominated-group-unnoticed.md).

**Cost.** The first repeat of a scan after a change of the groups adds its columns to the history again. A rebuild that enters scans takes one more round.

**Test.** `a_repeat_notes_a_dominated_group_that_the_first_scan_did_not` and `a_rebuild_notes_the_dominated_group_of_a_scan_that_it_enters` in
`crates/disclosure/tests/checks/sharing.rs`. The first gets its outdated counts from a change of the groups.

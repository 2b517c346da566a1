# A `!=` filter stopped a reduced scan

**Status.** Fixed.

**Found by.** An outside test of this release's fixes.

**How it showed.** Only the lost group had people with the excluded label. The scan ended `incomplete`, and its reason said that
nobody has the label.

**Cause.** [The check of that label](unequal-filter-excludes-nobody.md) ran again on the remaining sites. No release had this bug.

**Fix.** It runs only for a new scan on all of its sites. The sites' notices remain.

**Cost.** None.

**Test.** `tests/e2e/test_edited_reruns.py::test_a_rerun_goes_on_although_only_the_lost_group_has_an_excluded_label`.

# The coordinator's `doctor` passes while most sites are on another branch

**Status.** Fixed.

**Found by.** An outside test of this release's fixes.

**How it showed.** Two of three sites had accepted another branch of the charter, and `doctor` found nothing on the coordinator's settings.
Meanwhile the coordinator removed again, with only a line in its log, a member who was added with the very key that the branch had removed.

**Cause.** `doctor` saw only a branch that was put in the coordinator's own file.

**Fix.** The health report names the sites that are on another branch. `doctor` warns of them, and fails for a coordinator once they are half
of the sites. The repeated removal stays, since half of the sites hold that key revoked until they switch. The remedy now says so.

**Cost.** The health report has a new field.

**Test.** `tests/operating/test_doctor_of_dead_nodes.py::test_a_coordinator_whose_sites_are_on_another_branch`.

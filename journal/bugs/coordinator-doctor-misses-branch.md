# The coordinator's `doctor` passes while most sites are on another branch

**Status.** Open.

**Found by.** An outside test of this release's fixes.

**How it showed.** Meanwhile the coordinator also removes again, with a line in its log, a member who is added with the very key that the
branch removed.

**Cause.** `doctor` sees only a branch that was put in the coordinator's own file. The coordinator does not remember which revocations it
has repeated.

**Fix.** None yet. Proposed: report each site's branch with its health.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_charter_branches.py::test_the_coordinators_doctor_notices_sites_on_another_branch`, which is expected to
fail.

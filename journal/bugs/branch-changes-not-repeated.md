# Some amendments of an old copy are not repeated

**Status.** Open.

**Found by.** A review of this release's fixes.

**How it showed.** A site that was removed there stays a member, and the custodian keeps its key. So does an approver who had been removed
and appointed again since the copy was made.

**Cause.** A coordinator repeats only changes that need no new privacy groups. Nothing says which of two branches was amended later.

**Fix.** None yet. Proposed: record in the ledger which editions of a branch have been repeated.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_charter_branches.py::test_a_site_that_is_removed_on_an_old_copy_leaves`, which is expected to fail.

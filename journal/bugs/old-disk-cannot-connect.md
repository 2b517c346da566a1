# A site on an old disk may not recover its charter

**Status.** Open.

**Found by.** A review of this release's fixes.

**How it showed.** It cannot connect if its own key or every coordinator's has changed since the copy. It also takes up no edition that too
few other sites have signed.

**Cause.** The site learns what it had accepted only from a coordinator, and its own signature alone could be a thief's.

**Fix.** None yet.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_charter_branches.py::test_a_site_on_an_old_disk_follows_the_coordinators_new_key`,
which is expected to fail.

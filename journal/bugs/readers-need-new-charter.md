# Readers cannot follow some changes of the charter

**Status.** Open.

**Found by.** A review of this release's fixes.

**How it showed.** Their commands fail if most sites vanish or replace lost keys at once, rotated while stopped under 0.2.0, or had accepted
a branch that was then abandoned.

**Cause.** A reader trusts an edition only if half of the sites that it knows have signed it, and never leaves a branch.

**Fix.** None is known where the signatures were never made.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_charter_branches.py::test_a_reader_follows_sites_that_replace_lost_keys_together`,
which is expected to fail.

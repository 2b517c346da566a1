# All sites less two groups can be one site

**Status.** Open.

**Found by.** An outside test of privacy.

**How it showed.** It happens if only one site of the third group has the trait.

**Cause.** The pair check adds up the differing sites of all absent groups. This comes from reading the code.

**Fix.** None yet. Proposed: apply the rule to each group.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_disclosure.py::test_all_sites_less_two_groups_are_not_one_site`, which is
expected to fail.

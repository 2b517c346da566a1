# A filter may omit a few people

**Status.** Open.

**Found by.** An outside test of privacy.

**How it showed.** Under `standard`, two scans give the summed genotypes of three people at three sites.

**Cause.** The pair check counts the sites that differ, and not the people. This comes from reading the code.

**Fix.** None yet. Proposed: count people, as `strict` does.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_disclosure.py::test_a_filter_that_omits_three_people_does_not_show_their_genotypes`,
which is expected to fail.

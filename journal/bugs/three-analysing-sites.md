# Three analysing sites suffice, whatever the groups' size

**Status.** Open.

**Found by.** An outside test of privacy.

**How it showed.** One of them solved one scan for another's allele counts.

**Cause.** The least number of sites is fixed at three. This comes from reading the code.

**Fix.** None yet. Proposed: ask for `min_group_size` analysing sites.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_disclosure.py::test_a_trait_of_three_sites_is_not_published_where_groups_have_five`,
which is expected to fail.

# One site may have nearly all the analysed people

**Status.** Open.

**Found by.** An outside test of privacy.

**How it showed.** With 99% of them, the published estimates are its own.

**Cause.** A site's share is limited only among the genotyped people. This comes from reading the code.

**Fix.** None yet. Proposed: limit it for each scan.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_disclosure.py::test_a_trait_that_one_site_has_for_nearly_all_its_people_is_not_published`,
which is expected to fail.

# Everyone, less men, less women, is one person

**Status.** Open.

**Found by.** An outside test of privacy.

**How it showed.** Three ordinary scans give the genotypes of the one person of unknown sex.

**Cause.** The pair check compares only two scans at a time. This comes from reading the code.

**Fix.** None yet. Proposed: make the digest of who is analysed additive.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_disclosure.py::test_everyone_less_men_and_women_is_not_the_person_of_unknown_sex`,
which is expected to fail.

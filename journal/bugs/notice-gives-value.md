# A notice gives one person's value

**Status.** Open.

**Found by.** An outside test of privacy.

**How it showed.** Fourteen dry runs gave the height of the tallest person at a named site, under `strict`.

**Cause.** A notice names each site at which a power overflows. This comes from reading the code.

**Fix.** None yet. Proposed: limit the total exponent, and name no site.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_disclosure.py::test_a_notice_does_not_give_the_largest_value_at_a_site`,
which is expected to fail.

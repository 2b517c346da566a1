# A new analyst's early export never verifies with an older charter

**Status.** Open.

**Found by.** An outside test of access and exports.

**How it showed.** It happens if the sites had not yet accepted the analyst.

**Cause.** The export embeds an edition without endorsements. This comes from reading the code.

**Fix.** None yet. Proposed: refuse such an export, or fetch later editions.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_verifying.py::test_a_new_analysts_export_verifies_with_the_earlier_charter`, which is
expected to fail.

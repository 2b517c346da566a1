# Cancelling an `incomplete` scan does nothing

**Status.** Open.

**Found by.** An outside test of access and exports.

**How it showed.** The command succeeds, and any analyst can resume the scan.

**Cause.** The cancel keeps an existing final state. This comes from reading the code.

**Fix.** None yet. Proposed: replace that state.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_cancelling.py::test_another_analyst_cannot_resume_a_cancelled_incomplete_scan`, which
is expected to fail.

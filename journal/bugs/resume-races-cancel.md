# Another analyst's resume can undo a cancel

**Status.** Open.

**Found by.** An outside test of access and exports.

**How it showed.** It takes a resume at the same moment.

**Cause.** The right to resume is checked before the event is written. This comes from reading the code.

**Fix.** None yet. Proposed: decide when the event is applied.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_cancelling.py::test_another_analysts_resume_does_not_undo_a_cancel`, which
is expected to fail.

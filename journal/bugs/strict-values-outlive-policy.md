# Participants' values stay in `history_dir` after `strict` is amended to `none`

**Status.** Open.

**Found by.** An outside test of the operator's tools.

**How it showed.** A rebuild succeeds and deletes none of them, not even a withdrawn person's.

**Cause.** The values are cleared only by a check that never runs under `none`, where a rebuild does not ask the
sites. This comes from reading the code.

**Fix.** None yet. Proposed: clear them at the start, and at each edition that is not strict.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_cancelling.py::test_the_values_that_strict_stored_are_deleted_under_the_policy_none`,
which is expected to fail.

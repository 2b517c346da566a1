# Participants' values stay in `history_dir` after `strict` is amended to `none`

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** A rebuild succeeds and deletes none of them, not even a withdrawn person's.

**Cause.** The values are cleared only by a check that never runs under `none`, where a rebuild does not ask the
sites.

**Fix.** The gateway deletes the values when it starts, and whenever it accepts an edition of the charter,
unless the policy is `strict`.

**Cost.** None.

**Test.**
`tests/disclosure/test_kept_records.py::test_the_values_that_strict_stored_are_deleted_under_the_policy_none`.

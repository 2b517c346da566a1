# `audit check` rejects a log that was archived before a restart

**Status.** Open.

**Found by.** An outside test of the operator's tools.

**How it showed.** If no file is left in the folder, the gateway starts a new chain, and the reunited log has
"missing" lines for good.

**Cause.** A gateway that starts takes the last hash only from the `.log` files in the folder. This comes from
reading the code.

**Fix.** None yet. Proposed: keep that hash in a small file too.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_verifying.py::test_an_audit_log_is_whole_although_it_was_archived_before_a_restart`,
which is expected to fail.

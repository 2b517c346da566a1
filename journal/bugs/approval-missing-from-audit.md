# An approval can be missing from audit logs

**Status.** Open.

**Found by.** An outside test of access and exports.

**How it showed.** If any site is down, the sites outside the scan get no line.

**Cause.** The approval goes to them only if all are ready. This comes from reading the code.

**Fix.** None yet. Proposed: send it to every ready group.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_audit_logs.py::test_an_approval_is_in_the_audit_log_of_every_connected_site`, which is
expected to fail.

# `ledger backup` to a URL writes a local folder

**Status.** Open.

**Found by.** An outside test of the operator's tools.

**How it showed.** The command says that the database holds the entries. It writes a folder whose name has the
password.

**Cause.** The destination is always taken as a path. This comes from reading the code.

**Fix.** None yet. Proposed: parse it as a location, or refuse a URL.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_operator_commands.py::test_a_backup_to_a_database_that_does_not_exist_fails`, which
is expected to fail.

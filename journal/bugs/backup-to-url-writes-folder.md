# `ledger backup` to a URL writes a local folder

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** The command says that the database holds the entries. It writes a folder whose name has the
password.

**Cause.** The destination was always taken as a path.

**Fix.** A backup refuses a URL, and both commands refuse the source itself as the destination. A restore
takes a URL as its source.

**Cost.** None.

**Test.**
`tests/faults/test_ledger_damage.py::TestCopying::test_a_backup_refuses_a_url_and_the_ledger_itself`.

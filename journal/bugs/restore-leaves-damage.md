# `ledger restore` over a damaged ledger leaves the damage

**Status.** Open.

**Found by.** An outside test of the operator's tools.

**How it showed.** The command succeeds, and the scan still lacks rows.

**Cause.** Only the newest entries are compared. This comes from reading the code.

**Fix.** None yet. Proposed: check the destination.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_operator_commands.py::test_a_restore_over_a_damaged_ledger_mends_it_or_fails`, which
is expected to fail.

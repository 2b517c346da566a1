# `local up --ledger URL` is ignored for an existing cluster

**Status.** Open.

**Found by.** An outside test of the operator's tools.

**How it showed.** The command succeeds, and later results go to the embedded ledger.

**Cause.** The option is used only for a new cluster. This comes from reading the code.

**Fix.** None yet. Proposed: apply or refuse an option that differs.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_operator_commands.py::test_local_up_does_not_succeed_on_another_ledger_than_it_was_given`,
which is expected to fail.

# `local up` overwrites the only charter

**Status.** Open.

**Found by.** An outside test of the operator's tools.

**How it showed.** If `nodes.toml` is lost, the charter is replaced and the ledger is then refused.

**Cause.** A folder without that file is taken for a new cluster. This comes from reading the code.

**Fix.** None yet. Proposed: refuse to initialise where a ledger exists.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_operator_commands.py::test_local_up_keeps_the_only_charter`, which is
expected to fail.

# A copy of a local cluster writes to the original

**Status.** Open.

**Found by.** An outside test of the operator's tools.

**How it showed.** `local up` on a copied folder runs the original's ledger and state.

**Cause.** The settings have absolute paths. This comes from reading the code.

**Fix.** None yet. Proposed: write relative paths, or refuse.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_operator_commands.py::test_a_copy_of_a_local_cluster_leaves_the_original_alone`,
which is expected to fail.

# `doctor` passes a node that cannot work

**Status.** Open.

**Found by.** An outside test of the operator's tools and the clients.

**How it showed.** It passes a gateway whose port is taken or whose genotypes are not the frozen ones, and a
ledger with no replica connected. It also passes a custodian that exits at its start, because its settings do
not give the pinned model.

**Cause.** It takes any listener for the node, compares only the number of variants, and reads only the
replicas' setting. It never compares the custodian's model with the charter. This comes from reading the code.

**Fix.** None yet. Proposed: check each of them.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_operator_commands.py::test_doctor_fails_for_a_gateway_whose_port_is_taken`,
`tests/known_issues/test_operator_commands.py::test_doctor_fails_for_a_gateway_whose_genotypes_are_not_the_frozen_ones`,
`tests/known_issues/test_operator_commands.py::test_doctor_fails_for_a_ledger_that_cannot_commit`,
`tests/known_issues/test_imputation.py::test_doctor_fails_for_a_custodian_that_cannot_build_the_pinned_model`,
which are expected to fail.

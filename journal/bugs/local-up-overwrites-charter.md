# `local up` overwrites the only charter

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** If `nodes.toml` is lost, the charter is replaced and the ledger is then refused.

**Cause.** A folder without that file is taken for a new cluster.

**Fix.** A charter is overwritten only if a marker shows that its cluster was never finished. Otherwise the list of nodes is
written again from their settings, or the command fails.

**Cost.** None.

**Test.** `tests/operating/test_local_again.py::test_a_lost_list_of_nodes_costs_neither_the_charter_nor_the_results`.

# Most commands do not fail over from a coordinator without a ledger

**Status.** Open.

**Found by.** An outside test of faults and upkeep.

**How it showed.** `list`, `cancel`, `traits` and any prefix of an id fail after two minutes.

**Cause.** Only a scan's status has a short time limit. This comes from reading the code.

**Fix.** None yet. Proposed: limit every small request.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_clients.py::test_the_list_of_scans_comes_from_the_coordinator_that_can_read_the_ledger`,
which is expected to fail.

# Sites that have yet to start block results

**Status.** Open.

**Found by.** An outside test of faults and upkeep.

**How it showed.** After `charter add` doubles the sites, a restarted coordinator serves nothing.

**Cause.** Sites that have never seen the ledger count as witnesses. This comes from reading the code.

**Fix.** None yet. Proposed: count a site only once it has joined.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_serving.py::test_results_are_served_before_newly_added_sites_have_started`,
which is expected to fail.

# `scan wait` gives up

**Status.** Open.

**Found by.** An outside test of faults and upkeep.

**How it showed.** It does so after a minute's outage if it has a prefix of an id, and at once if a firewall
answers "prohibited".

**Cause.** A prefix is resolved outside the endless retry, and the firewall's error is taken for a rejected
key. This comes from reading the code.

**Fix.** None yet. Proposed: retry both.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_clients.py::test_waiting_by_a_prefix_outlasts_an_outage_of_over_a_minute`,
which is expected to fail.

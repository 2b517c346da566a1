# `scan wait` gives up

**Status.** Fixed.

**Found by.** An outside test of faults and upkeep.

**How it showed.** It does so after a minute's outage if it has a prefix of an id, and at once if a firewall
answers "prohibited".

**Cause.** A prefix was resolved outside the endless retry. The system reports a firewall's answer as a denied
permission, which was also the kind of error for a rejected key.

**Fix.** `scan wait` resolves all prefixes first, and retries that without a limit. The dialler reports the
system's error as an unreachable host, which also corrects the advice of `doctor`.

**Cost.** None.

**Test.** `tests/faults/test_blocking.py::test_waiting_by_a_prefix_outlasts_an_outage`, and
`a_firewall_is_not_taken_for_a_rejected_key` in `crates/transport/src/net.rs`.

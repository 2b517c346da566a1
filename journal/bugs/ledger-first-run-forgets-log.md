# A member that began on an empty disk can look empty again for a moment

**Status.** Fixed.

**Found by.** Reading Patroni's code, during [the fix for unreadable disks](ledger-unreadable-disk-counts-as-empty.md).

**How it showed.** A member whose Patroni had run ever since its disk was empty lost its way to that disk, and its guard was
slow to end the copy that Patroni then began. The others then took it for empty. An election at that moment would have lost the commits that no other
voter had, which the sites notice. No such loss has been seen.

**Cause.** Such a member differed from an empty one only in that its Patroni remembered the log's identifier. Patroni
forgets it when it begins a copy, and when the cluster is resumed after `patronictl pause`.

**Fix.** A member is empty only if its `guard watch` also says so, after listing the disk for that very question. A disk that gives
an error or hangs gives no answer. The watch answers on PostgreSQL's port, which is free while there is no log, so no new port or
setting is needed. That answer is not authenticated, but it only adds a condition to Patroni's, which is.

**Cost.** An empty member is absent while its watch does not run, or has an earlier guard. A `psql` that is given several hosts may stop
at an empty member.

**Test.** `TestInTheFirstRun` in `tests/faults/test_election_rule.py`, and `test_a_member_that_has_got_a_log_never_looks_empty_again`
in `tests/faults/test_ledger_guard.py`.

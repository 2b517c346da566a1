# A member that began on an empty disk can look empty again for a moment

**Status.** Open.

**Found by.** Reading Patroni's code, during [the fix for unreadable disks](ledger-unreadable-disk-counts-as-empty.md).

**How it showed.** It has not been seen. It takes a member whose Patroni has run ever since its disk was empty, a disk
that becomes unreadable, and an election at that moment which needs this member's vote. Commits that no other voter has
would be lost, which the sites notice.

**Cause.** Such a member differs from an empty one only in that its Patroni remembers the log's identifier. Patroni
forgets it when it begins a copy, and when the cluster is resumed after `patronictl pause`.

**Fix.** None yet. The guard ends a Patroni that begins a copy onto an unreadable disk, and a candidate asks an empty
voter again after 2 s. That does not cover a guard that is slower, a disk that hangs, or a resumed cluster. The guard's word
that the disk was empty is in Patroni's environment, which cannot change while it runs. Restarting the member once closes the
gap, but to do that unasked would depose the founding primary. A whole fix needs the guards to answer each other without
Patroni. Neither has been built.

**Cost.** None.

**Test.** `tests/known_issues/test_replicated_ledger.py::test_a_member_that_has_got_a_log_never_looks_empty_again`, which is
expected to fail. It runs the guard's own code, with a stand-in for Patroni's answer.

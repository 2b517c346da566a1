# The replicated ledger did not come back after a power cut

**Status.** Fixed.

**Found by.** An outside test of the ledger.

**How it showed.** An old disk that booted first left the ledger without a primary, and `ledger.sh start` hung. Running
`start` twice launched that member's Patroni 66 to 123 times.

**Cause.** `start` waited for etcd before it launched the loop that restarts etcd, and the old disk's etcd had exited
because its identity was removed. Two runs of `start` both passed the test for a running Patroni before that wait.

**Fix.** `start` only launches the loop, under a lock, and the loop alone launches everything else. An etcd that has had
no quorum for 40 s starts afresh, so the members agree again whatever their disks hold. No commit depends on its
contents.

**Cost.** `start` returns before the member is up; `status` says when it is. After two of etcd's disks are lost, or a
long partition of all three, the ledger takes about a minute longer to return.

**Test.** `test_an_old_disk_may_boot_first_and_be_started_twice` and `TestWithEmptyDisks` in
`tests/faults/test_election_rule.py`.

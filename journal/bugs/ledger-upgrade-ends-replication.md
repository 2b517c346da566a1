# Upgrading one member left the primary without a synchronous replica

**Status.** Fixed.

**Found by.** An outside test of this release's fixes.

**How it showed.** The replicas of a ledger of 0.2.0 were restarted one at a time with the new script. The primary then
committed alone, and the loss of its disk left 0 of 1,500 rows. No release had this bug.

**Cause.** The script took `synchronous_mode` out of Patroni's shared settings while members without a guard still
obeyed them.

**Fix.** `start` refuses while a member of an earlier release runs, and the settings are replaced only once etcd lists
no member. The new ones name the synchronous replicas, in case a member of an earlier release is started afterwards.

**Cost.** The first start after an upgrade waits about 20 s for the former members' keys to expire.

**Test.** `TestUpgrade` in `tests/faults/test_election_rule.py`.

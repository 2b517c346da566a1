# Copies of old keys stay in a folder that the node cannot change

**Status.** Open on a read-only mount. Fixed where only the folder is closed to the node.

**Found by.** An outside test of [an earlier fix](key-installed-while-stopped.md), in one run.

**How it showed.** With the key's folder read-only for the node, each `key-before-*` stayed after the switch. The log warned at each start, and the doctor said nothing.
By the code, the present key then opens all earlier ones.

**Cause.** The operator's `key rotate` writes the copy beside the key, and only the node knows when to delete it.

**Fix.** The copy belongs to the key's owner, so the node empties one that it cannot delete. On a read-only mount it can do neither, as under the systemd units with a key outside `/var/lib/cofit`.
There the copy would have to be encrypted under a second secret, which the node keeps and destroys. That was not tried: a stopped node has no such secret for a key that it never used, so two rotations in a row would lose the old key.

**Cost.** An empty file stays.

**Test.** `tests/operating/test_old_key_copies.py`. `test_no_old_key_stays_where_a_node_can_write_nothing` is expected to fail.

## Known issue: Access and keys, rank 20

**A node whose key is on a read-only mount keeps the encrypted copies of its old keys,** which its present key opens. Only its log warns.

**Meanwhile.** Delete `key-before-*` once the node has switched.

**Shown by.** `test_no_old_key_stays_where_a_node_can_write_nothing`

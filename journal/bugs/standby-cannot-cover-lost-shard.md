# A standby gateway cannot have a lost shard read from the files

**Status.** Open.

**Found by.** An outside test of the standby gateway.

**How it showed.** The machine of the primary gateway and of one shard died. The standby took over, but nobody stood in for that shard, and a scan got none of its 1,500 rows.
A scan that had been admitted on the standby, and whose phenotypes were then edited, stopped when the primary returned, although the standby still had its columns.

**Cause.** Only a gateway that has served keeps the shards' manifest, which `StandIns` needs. A coordinator always prefers the primary.

**Fix.** None has been tried in the program. Workers should keep the manifest too, and the standby should hand back only after such scans have ended.

## Known issue: Hangs and dead ends, rank 3

**A standby gateway that has never served cannot have a lost shard read from the files,** so the death of a machine with the primary and a shard stops the site. A scan that began on the standby also stops if its phenotypes are edited and the primary returns.

**Meanwhile.** Run the primary on a machine without a shard. Stop it until such a scan has ended.

**Shown by.** `test_a_standby_has_a_lost_shard_read_from_the_files`

# Damage to an idle store or database lay unnoticed

**Status.** Fixed.

**Found by.** A recorded load that damages every disk in turn under its running node.

**How it showed.** No row was lost, but `cofit doctor` failed long after the damage, at sites' stores and at the coordinator's database. A site that removed its genotype files meanwhile would have lost those chunks.

**Cause.** Only a scan read a store, and nothing mended its records while the node ran. `imported-from` had no checksum. A coordinator checked its database once a day, however small it was.

**Fix.** The node that imports a store verifies four million dosages every ten seconds, and mends the index and the records. A coordinator pauses between checks in proportion to its entries.

**Cost.** Those reads, and the store's index every ten seconds.

**Test.** `tests/faults/test_idle_damage.py`, and `the_scrub_mends_every_file_of_a_store` in `crates/site`.

## The recorded load

Six sites, two shards and a coordinator ran scans for 15 seconds. Each of the nine disks was then struck in turn, with 25 seconds in between. Damage hit one file in every folder. At the end the coordinator and two sites were wiped, every scan was exported again, and a new one ran.
A checker that shares no code with cofit compared what the clients got. These runs also have [the fix for `inputs/listed`](damaged-record-of-listed-people.md), without which the first three stalled.

| strike | scans | exports | rows read | rows lost or changed | last scan | failures of `doctor` at the end |
|---|---|---|---|---|---|---|
| a flipped bit | 23 | 78 | 62,650 | 0 | complete | 0 |
| a zeroed page | 26 | 90 | 62,668 | 0 | complete | 0 |
| a file cut in half | 26 | 88 | 62,710 | 0 | complete | 0 |
| any of those, then a restart and a scan | 19 | 91 | 90,391 | 0 | complete | 0 |
| a deleted file or folder, or an old disk | 26 | 95 | 80,907 | 0 | complete | 0 |

In the last run the checker counted too few copies of eight batches. The log named none of them, so they had never been published. All 164 that it named had five copies.

# Retiring scans does not free a full disk

**Status.** Open.

**Found by.** An outside test of the ledger.

**How it showed.** After eleven scans had filled a coordinator's disk, four runs of `retire` and a restart retired none. Meanwhile 24 waiting scans were started 699 times in 50 seconds, and left about 7 MB at each keeper that nothing deletes.
Retiring 4.5 MB of short scans freed no page of the embedded ledger. PostgreSQL reused the room only after a `VACUUM`.
Under a quota, a worker's sums from reading ahead took the room that its gateway needed, and 16 scans gave no row until the worker was restarted.

**Cause.** A retirement must append before it deletes, and a coordinator keeps no reserve. A failed commit repeats its fit, whose batch can have another digest, and keepers delete only listed digests.
SQLite overwrites a body of up to 8 kB within its page, and autovacuum waits until a fifth of the table has changed. `statvfs` does not show a user's quota.

**Fix.** None has been tried in the program. Each node should keep a reserve that is really allocated, and drop its caches at the first failed write. A commit should be retried without its fit, and a keeper should drop unlisted batches against a signed final list.

## Known issue: Hangs and dead ends, rank 5

**A coordinator whose disk is full cannot retire scans.** Scans that wait for it fill the keepers with rows that nothing deletes.

**Meanwhile.** Retire scans before the disk is full. Otherwise cancel the waiting scans, and enlarge the disk.

**Shown by.** `test_a_full_coordinator_retires_a_scan`

## Known issue: Hangs and dead ends, rank 8

**Under a disk quota, a worker's reading ahead can take all the room, and the site's scans then stand still.** The file has no name, so `du` does not show it.

**Meanwhile.** Restart the worker, and put its `scratch` outside the quota.

**Shown by.** none yet

## Known issue: Memory, disk and speed, rank 25

**Retiring scans of under 65,000 variants frees no room in an embedded ledger,** and PostgreSQL reuses the room late.

**Meanwhile.** Run `VACUUM` in PostgreSQL. An embedded ledger has no remedy but a larger disk.

**Shown by.** `test_retiring_a_short_scan_frees_the_embedded_ledgers_pages`

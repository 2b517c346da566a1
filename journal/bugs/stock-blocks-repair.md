# A worker's stock can take the room that a repair of the ledger's copy needs

**Status.** Open.

**Found by.** A review of the larger stock. It comes from reading, and was not reproduced.

**Cause.** A gateway rebuilds a damaged copy beside the old one, and first checks that there is room. A worker's stock takes up to seven eighths of a disk's spare room, and gives way only once other files
have really taken most of the rest. A repair that never starts takes none. Two workers on one disk can also make each other drop their stocks, which only costs time.

**Fix.** The gateway should have its workers drop their stocks while a repair lacks room. So far the error only names the remedy.

## Known issue: Memory, disk and speed, rank 35

**The repair of a site's damaged ledger copy can wait until the running scans end,** if a worker [reads ahead](../../docs/scale.md#reading-ahead) on the same disk and the copy is larger than an eighth of the spare room.

**Meanwhile.** Restart that worker, or put its `scratch` on another disk.

**Shown by.** none yet

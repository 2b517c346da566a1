# A slow disk slows everybody

**Status.** Open.

**Found by.** An outside test of a week's scans at full size.

**How it showed.** At 30 operations a second on the ledger's disk, `scan list` timed out for 70 s. With every site's sync taking 0.8 s and two coordinators, a scan of one second took over 150.

**Cause.** It was not found.

**Fix.** None has been tried.

## Known issue: Memory, disk and speed, rank 30

**Very slow disks block `scan list`, or make a short scan take minutes.**

**Meanwhile.** Keep the ledger and each `history_dir` on fast disks.

**Shown by.** none yet; it takes a throttled disk

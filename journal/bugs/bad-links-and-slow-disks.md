# One lossy link or slow disk slows everybody

**Status.** Open.

**Found by.** An outside test of a week's scans at full size.

**How it showed.** With stock TCP and 1% of its packets lost, one site's connection carried 1.4 Mbit/s, and the whole week ran over ten times slower. The status named the site, and gave no reason.
At 30 operations a second on the ledger's disk, `scan list` timed out for 70 s. With every site's sync taking 0.8 s and two coordinators, a scan of one second took over 150.

**Cause.** A site has one connection, whose congestion control backs off at each loss. The cause of the slow disks' effect was not found.

**Fix.** None has been tried in the program. A gateway could ask for BBR or use several connections, and `doctor` could report retransmissions.

## Known issue: Memory, disk and speed, rank 30

**One site that loses 1% of its packets slows all scans over tenfold, and very slow disks block `scan list` or make a short scan take minutes.**

**Meanwhile.** Turn on BBR at that site, and keep the ledger and each `history_dir` on fast disks.

**Shown by.** none yet; it takes a lossy link or a throttled disk

# A slow disk made commands fail

**Status.** Fixed.

**Found by.** An outside test of a week's scans at full size, and one of the ledger.

**How it showed.** At 30 operations a second on the ledger's disk, `scan list` timed out for 70 s. With two coordinators and every site's sync taking 2.5 s, a submission failed. With 0.8 s, a scan of one second took over 150.

**Cause.** There were three.

- Each task that found new entries in the ledger made a write of its own to confirm them, one after another. In virtual time, 150 requests then waited up to 37 s at 0.25 s a write, and now under 5.
- That write waited behind all others. The starts of 34 scans queue about a minute of them at 0.5 s a sync.
- A request gave the sites' confirmation five seconds, and each retry began a new round. A client likewise gave each of two coordinators six. So a round that took longer never counted.

**Fix.** Callers that wait together share one confirmation, and SQLite takes it before other writes. A request waits twice as long as the last round took, up to 30 s. A client that finds all coordinators slow gives each up to 24 s.

With 0.5 s a sync while 34 scans start, `scan list` in `bench/slow_disks.py` failed after 61 s. It still did with all but the precedence in SQLite, and with that the slowest of 53 took 20 s.

**Cost.** After a slow round, a request takes up to 30 s to say that the sites hang.

A scan still takes one sync for each of its rounds, because a gateway sends nothing before its audit log has it on the disk. In `bench/slow_disks.py`, a short scan's 71 to 74 syncs at each site took 28 s at 0.4 s each, 53 s at 0.8 s and 168 s at 2.5 s.
That is within a tenth of the syncs' own time, so only fewer rounds would shorten it.

**Test.** The three in `testing/attacks/tests/protocol/slow_disks.rs`, and `a_confirmation_goes_before_the_writes_that_wait` in `crates/ledger/src/sqlite/helper.rs`.

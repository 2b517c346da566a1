# An amendment's cost grows with all earlier editions

**Status.** Open.

**Found by.** An outside test of many sites.

**How it showed.** At 40 sites, adding an analyst cost 6 CPU seconds at first, and 187 after 62 editions. At 250 sites, `scan list` timed out for 105 s during the third amendment, and 416 links broke.
A gateway that had been away while the coordinator's key was replaced could not connect with a charter of 2.9 MiB, and logged only "wrong key". By projection, 21 amendments at 250 sites reach that limit.

**Cause.** `send_charters` writes the whole chain for every link after each endorsement, on the threads that send heartbeats, and each receiver verifies all of it again. An exchange's message may have only 2 MiB.

**Fix.** None has been tried in the program. A node should send and verify only what its peer lacks.

## Known issue: Hangs and dead ends, rank 16

**With many sites or editions, an amendment silences the coordinator for minutes.** Once the charter has 2 MiB, a site that missed a change of the coordinator's key cannot connect.

**Meanwhile.** Make several changes in one edition, and send such a site the charter.

**Shown by.** none yet; it shows only at a size that the suite cannot afford

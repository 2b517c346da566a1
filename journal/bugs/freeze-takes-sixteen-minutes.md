# A freeze of nine million variants takes sixteen minutes

**Status.** Open.

**Found by.** [The week at full size](../where-the-time-goes.md), where one freeze took 964 s. Before the votes on alleles and the patterns of missing calls, it took two minutes.

**Cause.** It makes several passes over the store, one after another, and most machines were idle throughout.

- Each pass sends a worker one request for each chunk. A site of two workers on busy hosts answered 700 to 1,300 a second, and there are 70,000 chunks.
- The votes take three rounds for each of 138 blocks, and no block is read until the last has been voted on. That took about four minutes.
- The largest gateway merges the patterns of missing calls on one thread, two thirds of it in `MissingPattern::add_to`. That took over four minutes, while the other sites waited.

**Fix.** None yet. Asking for many chunks in a request, reading the next block during the votes, and merging patterns at the workers should each remove its part.

## Known issue: Memory, disk and speed, rank 55

**A freeze of nine million variants took 16 minutes,** at 14 sites with 620,000 people. Meanwhile it says that sites have not answered.

**Meanwhile.** Wait for it, and do not start a second one.

**Shown by.** none; `bench/consortium` times it

# A freeze of nine million variants took sixteen minutes

**Status.** Fixed.

**Found by.** [The week at full size](../where-the-time-goes.md), where one freeze took 964 s. Before the votes on alleles and the patterns of missing calls, it took two minutes.

**Cause.** It made several passes over the store, one after another, and most machines were idle throughout.

- A worker had only three requests in flight, each for one chunk. A site of two workers on busy hosts answered 700 to 1,300 a second, and there are 70,000 chunks.
- The votes took three rounds for each of 138 blocks, and no block was read until the last had been voted on. That took about four minutes.
- The largest gateway merged the patterns of missing calls on one thread, two thirds of it in `MissingPattern::add_to`. That took over four minutes, while the other sites waited.

Meanwhile the command said that sites had not answered.

**Fix.** [The passes overlap, and each is cheaper](../freeze-time.md). A site whose workers are reading its store says so, and is not named.

**Test.** `bench/freeze.py` times two programs, and compares what their freezes find. `every_block_of_a_long_list_is_judged` is in `crates/qc/src/alleles/tests.rs`.

# While a shard is unreadable, a new scan gets no rows

**Status.** Open.

**Found by.** An outside test of the operator's tasks.

**How it showed.** A site had removed its genotype files, and one of three shards' workers was killed. Under the default policy a new scan got none of 3,072 rows, and under `none` the promised 2,048.

**Cause.** An admission waits for `ready_connections`, which needs every shard. The earlier tests used only `none`.

**Fix.** None has been tried in the program. It should wait for `working_connections`, as an epoch does.

## Known issue: Hangs and dead ends, rank 12

**While nobody can read one of a site's shards, a new scan gets no row at all,** unless the policy is `none`.

**Meanwhile.** Keep the genotype files where the other workers can read them.

**Shown by.** `test_a_new_scan_gets_the_rows_of_the_shards_that_are_left`

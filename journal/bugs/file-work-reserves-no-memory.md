# A worker's work on the site's files reserves no memory

**Status.** Open.

**Found by.** Reading the code, while [the workers' budget](../worker-memory.md) was built.

**How it showed.** It has not been seen since that budget.

**Cause.** An import, an imputation and a stand-in's index of the files run outside the requests. The allocator counts them, but they ask for nothing first. Imputation takes its scratch folder for a disk.

**Fix.** None has been tried. Each should reserve its memory from the worker's budget, and use fewer threads if it is short.

## Known issue: Memory, disk and speed, rank 5

**A worker that imports, imputes or stands in for a shard can exceed its `memory_mb`.** Its caches make way for that work, but the work itself does not wait or divide. Imputation's scratch file is not counted if its folder is in memory.

**Meanwhile.** Give such a worker the memory that [an import needs](../../docs/scale.md), and keep `scratch` on a disk.

**Shown by.** none yet

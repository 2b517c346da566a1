# An import and an online verification need memory for every variant

**Status.** Open.

**Cause.** [Another page](../export-memory.md) has the cause and the figures.

## Known issue: Memory, disk and speed, rank 60

**An import of 50 million variants would need about 5 GB, and `verify --online` holds a whole table in memory.**

**Meanwhile.** Leave memory to spare.

**Shown by.** none yet

# Workers and gateways exceed their limits of memory

**Status.** Open.

**Found by.** An outside test of the limits of size.

**How it showed.** With `memory_mb = 400`, a worker took up to 765 MB where half of a site's people lacked most variants, and 1,106 MB for one model with 500 batches. A worker of 4 GB took 5.9 GB for a covariate with 100 levels at a million people.
With `scratch` on a tmpfs and a limit of 200 MB, a worker and its file held 420 MB. A fit with 60 new scores took a gateway from 64 to 734 MB, with `peer_memory_mb = 100`.

**Cause.** The budgets are estimates beside the allocations. The list of missing calls has no limit in bytes, one model is always admitted, a temporary file counts as disk, and all new scores are computed at once.

**Fix.** None has been tried in the program. Whatever grows with the data should reserve its bytes first, and wait or work in pieces. Only what cannot fit alone should be refused.

## Known issue: Memory, disk and speed, rank 5

**A worker can take up to three times its `memory_mb`, and so be killed under a hard limit.** It happens with many missing calls, a covariate with hundreds of levels, or a `scratch` folder in memory. A gateway computes all of a fit's new scores at once, without a limit.

**Meanwhile.** Set `memory_mb` to a third of the hard limit, keep `scratch` on a disk, and use new scores a few at a time.

**Shown by.** none yet; only resident memory has shown it

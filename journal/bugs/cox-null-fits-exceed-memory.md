# Cox null fits with many site levels exceeded a gateway's memory

**Status.** Fixed.

**Found by.** A trial of [the bound on rows' memory](unbounded-worker-replies.md).

**How it showed.** Thirty-two Cox scans of 60,000 people had 100 levels at the largest of three sites. Its gateway took 3,320 MB with `peer_memory_mb = 1200`. Logistic scans of that size took 405 MB.

**Cause.** Unlike the logistic null fit, Cox's holds a dense indicator for each level, and no budget counts those. The allocator probably adds much to that, since a plan moves between dozens of threads and leaves free memory at each.

**Fix.** A model with over 16 levels at a site keeps no indicators between rounds, and a process builds those of one such model at a time (`cox/profile_source.rs`). Nobody waits for a round during its turn, so sites cannot deadlock.
With 24 such scans of 12,000 people, the peak fell from 568 MB to 211 MB. The 32 scans above now peak at 492 MB.

**Options that failed.** We had each fit reserve six copies of its indicators, and answer that the site is busy without room. The peak was still 3,215 MB.

**Cost.** Such a null fit builds its columns again for each step, and no longer runs beside three others. Other plans can wait behind it.
Those 24 plans took 29 s of CPU in place of 22 s, and 45 s in place of 9 s on an overloaded machine. Every Cox null fit repeats its last local step once. One model's indicators still count against no budget.

**Test.** `test_cox_null_fits_with_many_levels_stay_within_a_gateways_memory` in `tests/e2e/test_memory_limits.py`.

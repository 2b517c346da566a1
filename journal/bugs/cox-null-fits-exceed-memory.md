# Cox null fits with many site levels exceed a gateway's memory

**Status.** Open.

**Found by.** A trial of [the bound on rows' memory](unbounded-worker-replies.md).

**How it showed.** Thirty-two Cox scans of 60,000 people had 100 levels at the largest of three sites. Its gateway took 3,320 MB with `peer_memory_mb = 1200`. Logistic scans of that size took 405 MB.

**Cause.** Unlike the logistic null fit, Cox's holds a dense indicator for each level, and no budget counts those. The allocator probably adds much to that, since a plan moves between dozens of threads and leaves free memory at each.

**Fix.** None yet. We had each fit reserve six copies of its indicators, and answer that the site is busy without room. The peak was still 3,215 MB, so we removed that. It may work if the fits also stay on a few threads.

**Test.** `test_cox_null_fits_with_many_levels_stay_within_a_gateways_memory` is expected to fail.

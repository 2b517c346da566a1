# A worker with older files takes a site over in the middle of a scan

**Status.** Fixed.

**Found by.** An outside test of [the first fix](stale-worker-takes-over.md).

**How it showed.** The right worker restarted during a scan, one with fewer people got in meanwhile, and the right one
was then turned away. The status said only that the workers might be slow or hung.

**Cause.** A job looked for the frozen genotypes only when it built a model. Batches under way waited for their chunks,
so the gateway never learned that it lacked those genotypes.

**Fix.** Every job of a scan looks for them when it starts, and again whenever a worker joins or leaves. If the workers
have only others, it declines with that reason, and any worker may join.

**Cost.** One keyed hash for each job. The time was not measured.

**Test.** `tests/operating/test_older_workers.py::test_the_right_worker_comes_back_in_the_middle_of_a_scan`.

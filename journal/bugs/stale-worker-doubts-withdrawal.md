# A worker with older files keeps a site if it lacks somebody who has withdrawn

**Status.** Fixed.

**Found by.** An outside test of [the first fix](stale-worker-takes-over.md).

**How it showed.** Scans stayed queued, the right worker was turned away, and the status asked the operator to correct a
sound withdrawal list.

**Cause.** A job compared the list with the genotypes in use, and declined before it had looked for the frozen ones.

**Fix.** A scan's job [looks for the frozen genotypes first](stale-worker-takes-over-mid-scan.md), so its status names the
real cause and the right worker may join. The gateway's log still doubts the list while the older files are in use.

**Cost.** None beyond that fix's.

**Test.** `tests/operating/test_older_workers.py::test_the_right_worker_comes_back_if_the_other_lacks_a_withdrawn_person`.

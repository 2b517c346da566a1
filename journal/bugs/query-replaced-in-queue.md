# A lost query hung a polygenic scan

**Status.** Fixed.

**Found by.** An outside test of scheduling.

**How it showed.** With 2.2 million people at a site, the scan said "computing" while the worker idled.

**Cause.** Two queries had the same priority and chunk, so the second replaced the first in the queue.

**Fix.** A query's key includes its task.

**Test.** `each_query_about_one_chunk_is_queued_once`.

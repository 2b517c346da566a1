# A damaged store is never repaired once its workers restart

**Status.** Fixed.

**Found by.** An outside test of faults and upkeep.

**How it showed.** Scans stay queued with every node up.

**Cause.** A repair started only when a request to a worker failed, and no worker can join with a store that
does not open.

**Fix.** When a worker connects and leaves without describing its store, the gateway tries to open the store
itself, and imports it again if that fails. A failed import is logged, and repeated within half a minute.

**Cost.** The gateway reads the index once for each such worker.

**Test.**
`tests/operating/test_upkeep.py::test_a_store_that_does_not_open_is_imported_again_although_the_worker_restarts`.

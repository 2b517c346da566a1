# A worker's doctor passed although the worker could not reach the standby gateway

**Status.** Fixed.

**Found by.** An outside test of operating.

**How it showed.** With a wrong port in `standby_gateway`, every node's doctor passed, and no scan ran after a takeover.

**Cause.** The doctor dialled the standby only if the primary took no workers.

**Fix.** It dials both, and warns about the one that it cannot reach.

**Cost.** None.

**Test.** `tests/faults/test_standby_gateway.py::test_a_primary_without_its_files_leaves_the_site_to_the_standby`.

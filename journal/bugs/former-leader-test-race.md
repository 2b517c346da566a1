# The test of a former leader's unpublished end has a race

**Status.** Fixed.

**Found by.** A run of the tests on a busy machine.

**How it showed.** `test_a_former_leader_drops_only_its_unpublished_end` found no dropped entry.

**Cause.** The test made the histories differ by a request that could arrive after the rows had been computed again. The old end was then the start of the new log, and rightly stayed.

**Fix.** The test holds the new leader's batches until that request is published. Its assertions are the same.

**Test.** That test.

# An analyst who rotates their key is locked out

**Status.** Open.

**Found by.** An outside test of faults and upkeep.

**How it showed.** No command works with the charter that they have.

**Cause.** The client looks for its key in its own copy. This comes from reading the code.

**Fix.** None yet. Proposed: follow the coordinator's later editions.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_serving.py::test_an_analyst_who_rotates_can_keep_their_charter`, which is
expected to fail.

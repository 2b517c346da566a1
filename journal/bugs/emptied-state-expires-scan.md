# Emptying `state_dir` expires a held scan

**Status.** Fixed.

**Found by.** An outside test of faults and upkeep.

**How it showed.** A scan that was held past its deadline ends `incomplete`.

**Cause.** Only `state_dir` records that the site took the request up in time.

**Fix.** The note that a request came in time is kept in both `state_dir` and `history_dir`. A first fix moved it, and an outside
test showed that losing `history_dir` then had the same effect.

**Cost.** None.

**Test.** `tests/faults/test_true_causes.py::test_a_site_that_loses_a_folder_remembers_that_a_request_came_in_time`.

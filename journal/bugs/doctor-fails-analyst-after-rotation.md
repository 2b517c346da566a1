# An analyst's `doctor` failed after a coordinator's key was rotated

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** It reported a wrong key and asked for a new charter, although the analyst's commands worked.

**Cause.** Those commands follow a new key that the sites have endorsed, and `doctor` did not.

**Fix.** It first asks for later editions as they do, and trusts the same ones. It saves nothing.
It uses them only if they change or remove a coordinator, since a first version failed for one that had been added and did not run yet.

**Cost.** One more connection, and up to 10 seconds if no coordinator answers.

**Test.** `test_an_analyst_follows_the_new_key_of_a_coordinator` and `test_an_analyst_needs_no_coordinator_that_was_only_added` in `tests/operating/test_doctor_of_editions.py`.

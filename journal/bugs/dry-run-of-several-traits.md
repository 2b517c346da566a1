# A dry run of several traits admitted what the same command then held

**Status.** Fixed.

**Found by.** An outside test of the clients.

**How it showed.** Two traits differed at one site. The dry run said that each would be admitted, and the second was held.

**Cause.** Dry runs leave no history, by design, so they are not compared with each other. The verdict claimed more than was
checked.

**Fix.** The verdict says what was checked. A dry run still cannot foretell such a hold.

**Cost.** None.

**Test.** `tests/e2e/test_request_keys.py::test_a_dry_run_of_several_traits_says_that_it_judges_each_alone`.

# A pool that went from zero to missing counted as unchanged

**Status.** Fixed. No release had it.

**Found by.** An outside reading of the comparison of pools.

**How it showed.** A person without a carried variant lost their calls in a gene, and the next freeze published its pool again. The two rows differ by that person's mean fill.

**Cause.** The site kept only each pool's carriers.

**Fix.** It also keeps the people who have no dosage, once for each distinct set of them.

**Cost.** A bit for each person and distinct set, in the file `allowed-pools`.

**Test.** `test_a_pool_in_which_a_person_goes_from_zero_to_missing_is_withheld`.

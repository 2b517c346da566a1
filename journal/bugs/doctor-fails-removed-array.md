# The doctor fails a working site that has removed its array

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** Scans ran on the imputed store, but `cofit doctor` failed and skipped that store.

**Cause.** It required the array before it looked for a store.

**Fix.** A store that the node keeps is checked like an imported one whose files are gone.

**Test.** `test_the_doctor_only_warns_of_an_array_that_was_removed_after_imputing` in `tests/e2e/test_array_sites.py`.
